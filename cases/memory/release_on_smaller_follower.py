"""A follower with the smallest heap applies the largest release that a leader with a large heap accepts."""

from checks import assert_equal, assert_true, run_scenarios
from cluster import Cluster, create_mutation, generate_text

WRITE_COUNT = 62


def check_release():
    with Cluster(heap="2g", partition_count=1) as cluster:
        teams = ["north", "south", "east"]
        token = cluster.create_teams(teams, "nurse")
        cluster.assign_patients({"p1": teams})
        follower = cluster.list_replicas("north", token)[-1]
        cluster.stop_nodes(follower)
        cluster.heap = "384m"
        cluster.start_node(follower)
        assert_true(cluster.wait_until_settled(), "the cluster did not settle after the restart")
        keys = []
        for index in range(WRITE_COUNT):
            after = [{"key": key} for key in keys[-1:]]
            write = create_mutation(
                "p1", f"r{index}", {"photo": generate_text(1_000_000)}, after=after, needsReview=True
            )
            assert_equal(cluster.push_until_final(token, [write])[0]["status"], "held", "the status of a write")
            keys.append(write["key"])

        cluster.call_admin("POST", "patients/p1/held/release", {"keys": keys}, timeout=60)

        for team in teams:
            events, _ = cluster.pull_until_current(team, token, nodes=[follower])
            records = [record for event in events for record in event.get("records", [])]
            assert_equal(len(records), WRITE_COUNT, f"the number of records of {team} on the follower")


run_scenarios({"62 MB for three teams": check_release})
