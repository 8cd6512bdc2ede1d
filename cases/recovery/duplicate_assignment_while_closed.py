"""While the cluster is closed, the duplicate of a versioned assignment does not undo a later one without a version."""

import json

from checks import assert_equal, run_scenarios
from cluster import create_mutation
from restorable_cluster import RestorableCluster

VERSIONED_ASSIGNMENT = {"teams": ["north"], "sourceVersion": 5}


def check_duplicate(is_closed):
    with RestorableCluster() as cluster:
        south_token = cluster.create_teams(["south"], "south-nurse")
        north_token = cluster.create_teams(["north"], "north-nurse")
        cluster.call_admin("PUT", "patients/p1/teams", {"teams": ["south"]})
        cluster.push_until_final(south_token, [create_mutation("p1", "chart", {"diagnosis": "confidential"})])
        cluster.call_admin("PUT", "patients/p1/teams", VERSIONED_ASSIGNMENT)
        if is_closed:
            cluster.run_command("admin", "restore", "declare", "drill")
        # An administrator makes a new move, and the system of record delivers its last call once more.
        cluster.call_admin("PUT", "patients/p1/teams", {"teams": ["south"]})
        cluster.send_with_retry("PUT", "/v1/admin/patients/p1/teams", VERSIONED_ASSIGNMENT)
        if is_closed:
            cluster.call_admin("POST", "cluster/open")
        events = cluster.pull_until_current("north", north_token)[0]
        assert_equal("confidential" in json.dumps(events), False, "whether the former team gets the chart")


run_scenarios(
    {
        "control: the cluster is open": lambda: check_duplicate(False),
        "the cluster is closed": lambda: check_duplicate(True),
    }
)
