"""A group of held writes within the limits of a patient can be reviewed and released with the smallest heap."""

import functools

from checks import assert_equal, assert_true, run_scenarios
from cluster import Cluster, create_mutation, generate_text


def hold_group(cluster, token, write_count, write_bytes):
    """Returns the keys of one group of held writes of patient p1."""
    keys = []
    for index in range(write_count):
        after = [{"key": key} for key in keys[-1:]]
        fields = {"photo": generate_text(write_bytes)}
        write = create_mutation("p1", f"r{index}", fields, baseVersion=0, after=after, needsReview=True)
        assert_equal(cluster.push_until_final(token, [write])[0]["status"], "held", "the status of a write")
        keys.append(write["key"])
    return keys


def check_release(write_count):
    with Cluster(heap="384m", partition_count=2, node_count=1, replica_count=1) as cluster:
        token = cluster.create_teams(["north"], "nurse")
        cluster.assign_patients({"p1": ["north"]})
        keys = hold_group(cluster, token, write_count, 1_000_000)

        path = "/v1/admin/patients/p1/held/"
        review_status = cluster.send_with_retry("GET", path + keys[0], timeout=60)[0]
        status, body = cluster.send_with_retry("POST", path + "release", {"keys": keys}, timeout=60)
        assert_equal((review_status, status), (200, 200), f"the review and the release ({body.get('detail')})")
        assert_equal(len(cluster.get_records("p1")), write_count, "the number of records")


def check_catch_up():
    """With the smallest heap, each of these writes takes a whole region of the collector, twice its size."""
    with Cluster(heap="2g", partition_count=1) as cluster:
        teams = ["north", "south", "east"]
        token = cluster.create_teams(teams, "nurse")
        cluster.assign_patients({"p1": teams})
        keys = hold_group(cluster, token, 116, 530_000)
        cluster.call_admin("POST", "export")
        follower = cluster.list_replicas("north", token)[-1]
        cluster.stop_nodes(follower)
        cluster.call_admin("POST", "patients/p1/held/release", {"keys": keys}, timeout=60)

        cluster.heap = "384m"
        cluster.start_node(follower)

        assert_true(cluster.wait_until_settled(), "the cluster did not settle")
        events, _ = cluster.pull_until_current("north", token, nodes=[follower])
        assert_equal(sum(len(event.get("records", [])) for event in events), len(keys), "the follower's records")


run_scenarios(
    {
        "62 MB": functools.partial(check_release, 62),
        "control: 10 MB": functools.partial(check_release, 10),
        "a follower restarts with the smallest heap": check_catch_up,
    }
)
