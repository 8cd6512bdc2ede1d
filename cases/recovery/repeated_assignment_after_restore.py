"""The repeat of a backup's assignments ends in the backup's teams, and no later duplicate undoes a new move."""

import json

from checks import assert_equal, run_scenarios
from restorable_cluster import RestorableCluster

PATH = "/v1/admin/patients/p1/teams"
VERSIONED_ASSIGNMENT = {"teams": ["north"], "sourceVersion": 5}
SHARED_ASSIGNMENT = {"teams": ["north", "south"], "sourceVersion": 5}


def check_repeat(*bodies):
    with RestorableCluster() as first:
        first.create_teams(["north", "south"], "nurse")
        for body in bodies:
            first.call_admin("PUT", "patients/p1/teams", body)
        archive_options = first.create_archive_options()
        settings = first.take_backup(archive_options)
    with RestorableCluster(first, settings) as second:
        second.run_command("restore", *archive_options)

        def assert_outcome(calls, expected_statuses, expected_teams):
            statuses = [second.send_with_retry("PUT", PATH, body)[0] for body in calls]
            teams = second.call_admin("GET", "patients/p1")["teams"]
            assert_equal((statuses, teams), (expected_statuses, expected_teams), f"outcome of {json.dumps(calls)}")

        assert_outcome(bodies, [200] * len(bodies), ["north"])
        assert_outcome([{"teams": ["south"]}, VERSIONED_ASSIGNMENT], [200, 409], ["south"])


run_scenarios(
    {
        "both assignments have sourceVersion": lambda: check_repeat(
            {"teams": ["south"], "sourceVersion": 4}, VERSIONED_ASSIGNMENT
        ),
        "only the second assignment has sourceVersion": lambda: check_repeat(
            {"teams": ["south"]}, VERSIONED_ASSIGNMENT
        ),
        "a grant, its revoke and its duplicate share a sourceVersion": lambda: check_repeat(
            {"teams": ["south"]}, SHARED_ASSIGNMENT, VERSIONED_ASSIGNMENT, SHARED_ASSIGNMENT
        ),
    }
)
