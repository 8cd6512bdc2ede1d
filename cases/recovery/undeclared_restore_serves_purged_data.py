"""A cluster whose disk was rolled back without a declaration serves no purged data once a cursor has proved that."""

import json

from checks import assert_true, run_scenarios
from cluster import Cluster, create_mutation


def check_restore(is_declared):
    with Cluster("400m", partition_count=2, node_count=1, replica_count=1) as cluster:
        token = cluster.create_teams(["north"], "nurse")
        cluster.assign_patients({"p1": ["north"]})
        cluster.push_until_final(token, [create_mutation("p1", "chart", {"diagnosis": "confidential"})])
        cluster.copy_disk(0)
        cluster.call_admin("POST", "purges", {"scope": "patient", "patient": "p1"})
        lost_cursor = cluster.pull_until_current("north", token)[1]

        cluster.stop_nodes(0)
        cluster.restore_disk(0)
        cluster.start_node(0)
        if not cluster.wait_until_settled():
            raise RuntimeError("the restored cluster did not settle")
        if is_declared:
            cluster.call_admin("POST", "cluster/restores", {"name": "drill"})
        for cursor in (lost_cursor, None):
            page = cluster.send_with_retry("POST", "/v1/teams/north/pull", {"cursor": cursor}, token, retry_timeout=3)[
                1
            ]
            assert_true("confidential" not in json.dumps(page), "a pull has the purged text")


run_scenarios({"control: declared": lambda: check_restore(True), "undeclared": lambda: check_restore(False)})
