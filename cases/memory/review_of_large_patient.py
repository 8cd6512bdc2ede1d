"""A held write can be reviewed for every patient that the cluster accepts, with any permitted heap."""

import functools

from case_support import create_patients
from checks import assert_equal, log_message, run_scenarios
from cluster import Cluster, create_mutation, generate_text


def check_review(record_count):
    with Cluster("512m", partition_count=2, node_count=1, replica_count=1) as cluster:
        (patient,), token = create_patients(cluster, 1)
        for index in range(record_count):
            cluster.push_until_final(
                token, [create_mutation(patient, f"scan-{index}", {"image": generate_text(1_000_000)})]
            )
        mutation = create_mutation(patient, "missing", {"note": "Dressing changed."}, op="update")
        assert_equal(cluster.push_until_final(token, [mutation])[0]["status"], "held", "status of the write")
        paths = {"review": f"patients/{patient}/held/{mutation['key']}", "read": f"patients/{patient}"}
        responses = {
            name: cluster.send_with_retry("GET", f"/v1/admin/{path}", retry_timeout=8) for name, path in paths.items()
        }
        log_message(
            "release without a review:", cluster.send_request(0, "POST", f"/v1/admin/{paths['review']}/release")
        )
        failures = {name: (status, body["detail"]) for name, (status, body) in responses.items() if status != 200}
        assert_equal(failures, {}, f"failed calls for a patient of {record_count} MB")


run_scenarios(
    {
        "the patient has 45 MB": functools.partial(check_review, 45),
        "control: the patient has 10 MB": functools.partial(check_review, 10),
    }
)
