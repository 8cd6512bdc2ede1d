"""With the smallest heap, a patient of 62 MB can be reassigned, also if it has 66 MB of held writes."""

import time

from checks import assert_equal, assert_true, log_message, run_scenarios
from cluster import Cluster, create_mutation, generate_text


def check_reassignment(held_count, purges_record):
    with Cluster("384m", partition_count=16, node_count=1, replica_count=1) as cluster:
        token = cluster.create_teams(["north", "south", "east"], "nurse")
        cluster.assign_patients({"p1": ["north"]})
        for op, count, expected in (("create", 62, "applied"), ("update", held_count, "held")):
            for index in range(count):
                mutation = create_mutation("p1", f"{op}-{index}", {"jpeg": generate_text(1_000_000)}, op)
                assert_equal(cluster.push_until_final(token, [mutation])[0]["status"], expected, f"{op} {index}")
        if purges_record:
            cluster.call_admin("POST", "purges", {"scope": "records", "patient": "p1", "records": ["create-0"]})
        time.sleep(5)
        body = {"teams": ["south", "east"]}
        status = cluster.send_with_retry("PUT", "/v1/admin/patients/p1/teams", body, timeout=30)[0]
        time.sleep(3)
        exit_codes = cluster.get_exit_codes()
        log_message(f"{held_count} held writes, purge {purges_record}: status {status}, exit codes {exit_codes}")
        if exit_codes:
            cluster.start_node(0)
            time.sleep(20)
            log_message("exit codes after a restart:", cluster.get_exit_codes())
        assert_true(not exit_codes, f"the node exited with code {exit_codes.get(0)}")
        assert_equal(status, 200, "the status of the reassignment")


run_scenarios(
    {
        "control: no held writes": lambda: check_reassignment(0, True),
        "held writes": lambda: check_reassignment(66, False),
        "held writes and a purged record": lambda: check_reassignment(66, True),
    }
)
