"""L6, L8: held writes whose `after` has many short keys stop no node with the smallest heap, up to their limit."""

from checks import assert_equal, run_scenarios
from cluster import Cluster, create_mutation

TIMEOUT_SECONDS = 240


def check_held_writes():
    with Cluster(heap="384m", partition_count=4, node_count=1, replica_count=1) as cluster:
        cluster.create_teams(["north"], "nurse")
        cluster.assign_patients({"p1": ["north"]})
        after = [{"key": f"k{index}"} for index in range(50_000)]

        def call_admin(method, path, body=None):
            return cluster.call_admin(method, path, body, timeout=TIMEOUT_SECONDS, retry_timeout=TIMEOUT_SECONDS)

        keys = []
        for index in range(90):
            write = create_mutation("p1", "chart", {"pulse": 60}, after=after, baseVersion=0)
            token = cluster.sign_token(sub="nurse", device=f"tablet-{index // 10}")
            assert_equal(cluster.push_until_final(token, [write])[0]["status"], "held", "the status of a write")
            keys.append(write["key"])

        review = call_admin("GET", f"patients/p1/held/{keys[0]}")
        assert_equal([write["key"] for write in review["group"]], keys[:1], "the reviewed group")
        call_admin("POST", "patients/p1/held/discard", {"keys": keys[:1]})
        status, listing = cluster.send_with_retry("GET", "/v1/patients/p1/held", None, token, TIMEOUT_SECONDS)
        assert_equal(status, 200, "the status of the listing")
        assert_equal([write["key"] for write in listing["held"]], keys[1:], "the listed writes")
        assert_equal(["conflicts" in write for write in listing["held"]], [False] * 89, "whether they have conflicts")


run_scenarios({"4.5 million dependencies": check_held_writes})
