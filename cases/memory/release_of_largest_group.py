"""A group of held writes within the limits of a patient can be reviewed and released with the smallest heap."""

import functools

from checks import assert_equal, run_scenarios
from cluster import Cluster, create_mutation, generate_text


def check_release(write_count):
    with Cluster(heap="384m", partition_count=2, node_count=1, replica_count=1) as cluster:
        token = cluster.create_teams(["north"], "nurse")
        cluster.assign_patients({"p1": ["north"]})
        keys = []
        for index in range(write_count):
            after = [{"key": key} for key in keys[-1:]]
            fields = {"photo": generate_text(1_000_000)}
            write = create_mutation("p1", f"r{index}", fields, baseVersion=0, after=after, needsReview=True)
            assert_equal(cluster.push_until_final(token, [write])[0]["status"], "held", "the status of a write")
            keys.append(write["key"])

        path = "/v1/admin/patients/p1/held/"
        review_status = cluster.send_with_retry("GET", path + keys[0], timeout=60)[0]
        status, body = cluster.send_with_retry("POST", path + "release", {"keys": keys}, timeout=60)
        assert_equal((review_status, status), (200, 200), f"the review and the release ({body.get('detail')})")
        assert_equal(len(cluster.get_records("p1")), write_count, "the number of records")


run_scenarios({"62 MB": functools.partial(check_release, 62), "control: 10 MB": functools.partial(check_release, 10)})
