"""Updates to a patient within its limits for records and held writes make no node run out of heap."""

import functools

from checks import CheckFailure, assert_equal, log_message, run_scenarios, wait_until
from cluster import Cluster, create_mutation, generate_text

HEAP = "384m"
HELD_WRITE_COUNT = 60
RECORD_COUNT = 55
UPDATE_COUNT = 200


def push_photo(cluster, token, record, operation, expected_status):
    mutation = create_mutation("p", record, {"image": generate_text(1_000_000)}, operation, team="north")
    assert_equal(cluster.push_until_final(token, [mutation])[0]["status"], expected_status, "status of a push")


def write_until_exit(cluster, token):
    """Replaces photos until a node exits or UPDATE_COUNT is reached, and returns the exit codes."""
    for index in range(UPDATE_COUNT):
        try:
            push_photo(cluster, token, f"photo-{index % RECORD_COUNT}", "create", "applied")
        except CheckFailure:
            if not wait_until(cluster.get_exit_codes, 3):
                raise
        if cluster.get_exit_codes():
            break
    wait_until(cluster.get_exit_codes, 5)
    log_message(f"after {index + 1} writes: {cluster.describe_exits() or 'no exit'}")
    return cluster.get_exit_codes()


def check_updates(held_write_count):
    with Cluster(HEAP, partition_count=2) as cluster:
        token = cluster.create_teams(["north"], "nurse")
        cluster.assign_patients({"p": ["north"]})
        for index in range(held_write_count):
            push_photo(cluster, token, f"missing-{index}", "update", "held")
        exits = [write_until_exit(cluster, token)]
        while exits[-1] and len(exits) < 3:
            for node in cluster.get_exit_codes():
                cluster.start_node(node)
            cluster.wait_until_settled(60)
            exits.append(write_until_exit(cluster, token))
        assert_equal(exits, [{}], "exit codes after the writes and after each restart")


run_scenarios(
    {
        "the patient has held writes": functools.partial(check_updates, HELD_WRITE_COUNT),
        "control: no held writes": functools.partial(check_updates, 0),
    }
)
