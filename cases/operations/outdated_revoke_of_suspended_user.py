"""The exit code is 1 if an outdated revoke leaves access in place, also that of a suspended user."""

import json

from checks import assert_equal, run_scenarios
from cluster import Cluster


def check_revoke():
    with Cluster("400m", partition_count=2, node_count=1, replica_count=1) as cluster:
        for team in ("north", "south"):
            cluster.call_admin("PUT", f"teams/{team}")
        cluster.call_admin("PUT", "teams/north/members/nurse", {"sourceVersion": 5})
        cluster.call_admin("DELETE", "teams/south/members/nurse", {"sourceVersion": 5})
        cluster.call_admin("PUT", "users/nurse/suspension")
        call = {"method": "DELETE", "path": "/v1/admin/teams/north/members/nurse", "body": {"sourceVersion": 3}}
        (cluster.directory / "calls.jsonl").write_text(json.dumps(call))
        commands = [
            ["team", "revoke", "north", "nurse", "--source-version", 3],
            ["batch", cluster.directory / "calls.jsonl"],
            ["team", "revoke", "south", "nurse", "--source-version", 3],
            ["team", "grant", "north", "nurse", "--source-version", 3],
        ]
        exit_codes = [cluster.run_cli(*command)[0] for command in commands]
        assert_equal(exit_codes, [1, 1, 0, 0], f"exit codes of {commands}")
        assert_equal(
            cluster.call_admin("DELETE", "teams/north/members/nurse", call["body"]),
            {"changed": False, "reason": "outdated_source_version", "isMember": False, "isSuspended": True},
            "response to the revoke",
        )


run_scenarios({"the user is suspended": check_revoke})
