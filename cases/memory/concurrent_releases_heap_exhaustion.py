"""A batch of releases that are each within the review limit must not stop a node."""

import os
import shutil

from checks import assert_equal, log_message, run_scenarios
from cluster import Cluster, create_mutation, generate_text

HEAP = os.environ.get("CASE_HEAP", "384m")
PATIENT_COUNT = int(os.environ.get("CASE_PATIENT_COUNT", 20))
WRITE_COUNT = int(os.environ.get("CASE_WRITE_COUNT", 22))


def check_releases():
    cluster = Cluster(heap=HEAP, partition_count=32, node_count=1, replica_count=1)
    try:
        with cluster:
            teams = [f"t{index}" for index in range(PATIENT_COUNT)]
            cluster.create_teams(teams, "nurse")
            cluster.assign_patients({team: [team] for team in teams})
            calls = []
            for patient in teams:
                token = cluster.sign_token(sub="nurse", device=f"tablet-{patient}")
                keys = []
                for index in range(WRITE_COUNT):
                    write = create_mutation(
                        patient, f"photo-{index}", {"image": generate_text(1_000_000)}, needsReview=True
                    )
                    assert_equal(cluster.push_until_final(token, [write])[0]["status"], "held", "the status of a push")
                    keys.append(write["key"])
                calls.append(("POST", f"patients/{patient}/held/release", {"keys": keys}))
            log_message("releasing", len(calls), "patients")
            cluster.run_batch(calls, retry_timeout=90)
            assert_equal(len(cluster.get_records(teams[-1])), WRITE_COUNT, "the record count after the release")
    finally:
        shutil.rmtree(cluster.get_node_directory(0) / "data", ignore_errors=True)


run_scenarios({"one batch": check_releases})
