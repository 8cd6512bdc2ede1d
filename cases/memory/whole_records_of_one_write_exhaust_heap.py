"""One small write whose wholeRecords have many unseen fields stops no node, in its push or in its review."""

import os

from checks import assert_equal, assert_true, log_message, run_scenarios
from cluster import Cluster, create_mutation

HEAP = os.environ.get("CASE_HEAP", "384m")
RECORD_COUNT = int(os.environ.get("CASE_RECORD_COUNT", 28))
FIELDS_PER_RECORD = 70_000


def check_write(has_conflicts, is_reviewed):
    with Cluster(heap=HEAP, partition_count=4, node_count=1, replica_count=1) as cluster:
        token = cluster.create_teams(["north"], "nurse")
        cluster.assign_patients({"p1": ["north"]})
        records = [f"r{index}" for index in range(RECORD_COUNT)]
        fields = {f"f{number}": 1 for number in range(FIELDS_PER_RECORD)}
        for record in records:
            result = cluster.push_until_final(cluster.admin_token, [create_mutation("p1", record, fields)])[0]
            assert_equal(result["status"], "applied", "the status of an administrator's push")
        base_version = 0 if has_conflicts else RECORD_COUNT
        write = create_mutation(
            "p1", "dose", {"mg": 5}, baseVersion=base_version, after=[], wholeRecords=records, needsReview=is_reviewed
        )
        result = cluster.push_until_final(token, [write])[0]
        log_message(str(result)[:200])
        if is_reviewed:
            status, body = cluster.send_with_retry(
                "GET", f"/v1/admin/patients/p1/held/{write['key']}", timeout=40, retry_timeout=40
            )
            log_message(status, body.get("detail"))
            assert_true(status == 200, f"the review returned {status}: {body.get('detail')}")


run_scenarios(
    {
        "review": lambda: check_write(True, True),
        "push": lambda: check_write(True, False),
        "control: a review without conflicts": lambda: check_write(False, True),
        "control: a push without conflicts": lambda: check_write(False, False),
    }
)
