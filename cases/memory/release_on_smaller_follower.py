"""A large release that a leader with a large heap decides stops no follower with the smallest heap."""

import functools

from checks import assert_equal, assert_true, run_scenarios
from cluster import Cluster, create_mutation, generate_text

TEAMS = ["north", "south", "east"]
LARGE_HEAP = "2g"
SMALLEST_HEAP = "384m"
RELEASE_PATH = "patients/p1/held/release"


def hold_group(cluster, write_count, write_bytes):
    """Returns (token, keys) of one group of held writes."""
    token = cluster.create_teams(TEAMS, "nurse")
    cluster.assign_patients({"p1": TEAMS})
    keys = []
    for index in range(write_count):
        after = [{"key": key} for key in keys[-1:]]
        fields = {"photo": generate_text(write_bytes)}
        write = create_mutation("p1", f"r{index}", fields, after=after, needsReview=True)
        assert_equal(cluster.push_until_final(token, [write])[0]["status"], "held", "the status of a write")
        keys.append(write["key"])
    return token, keys


def start_with_heap(cluster, node, heap):
    cluster.heap = heap
    cluster.start_node(node)
    assert_true(cluster.wait_until_settled(), f"the cluster did not settle after the start with {heap}")


def check_records(cluster, token, node, expected_count):
    for team in TEAMS:
        events, _ = cluster.pull_until_current(team, token, nodes=[node])
        records = [record for event in events for record in event.get("records", [])]
        assert_equal(len(records), expected_count, f"the number of records of {team} on the follower")


def check_release(is_follower_running):
    """With the smallest heap, each of these writes takes a whole region of the collector, twice its size."""
    with Cluster(heap=LARGE_HEAP, partition_count=1) as cluster:
        token, keys = hold_group(cluster, 116, 530_000)
        cluster.call_admin("POST", "export")
        follower = cluster.list_replicas("north", token)[-1]
        cluster.stop_nodes(follower)
        if is_follower_running:
            start_with_heap(cluster, follower, SMALLEST_HEAP)

        cluster.call_admin("POST", RELEASE_PATH, {"keys": keys}, timeout=60)
        if not is_follower_running:
            start_with_heap(cluster, follower, SMALLEST_HEAP)

        check_records(cluster, token, follower, len(keys))


run_scenarios(
    {
        "the follower runs": functools.partial(check_release, True),
        "the follower restarts with a smaller heap": functools.partial(check_release, False),
    }
)
