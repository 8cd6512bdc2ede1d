"""A node that has missed large releases, which ran one at a time, must catch up."""

import os
import shutil
import signal
import time

from checks import assert_equal, assert_true, log_message, run_scenarios
from cluster import Cluster, create_mutation, generate_text

HEAP = os.environ.get("CASE_HEAP", "384m")
PATIENT_COUNT = int(os.environ.get("CASE_PATIENT_COUNT", 26))
WRITE_COUNT = 22
START_COUNT = 3


def check_catch_up():
    cluster = Cluster(heap=HEAP, partition_count=32)
    try:
        with cluster:
            teams = [f"t{index}" for index in range(PATIENT_COUNT)]
            cluster.create_teams(teams, "nurse")
            cluster.assign_patients({team: [team] for team in teams})
            keys_by_patient = {patient: [] for patient in teams}
            for patient, keys in keys_by_patient.items():
                token = cluster.sign_token(sub="nurse", device=f"tablet-{patient}")
                for index in range(WRITE_COUNT):
                    write = create_mutation(
                        patient, f"photo-{index}", {"image": generate_text(1_000_000)}, needsReview=True
                    )
                    assert_equal(cluster.push_until_final(token, [write])[0]["status"], "held", "the status of a push")
                    keys.append(write["key"])
            assert_true(cluster.wait_until_settled(), "the cluster did not settle after the pushes")
            cluster.stop_nodes(2, signal_number=signal.SIGTERM)
            log_message("node 2 has stopped")
            for patient, keys in keys_by_patient.items():
                cluster.call_admin("POST", f"patients/{patient}/held/release", {"keys": keys}, nodes=[0, 1], timeout=30)
            for start in range(START_COUNT):
                cluster.start_node(2)
                is_settled = cluster.wait_until_settled(180)
                time.sleep(3)
                log_message("start", start, "settled:", is_settled, cluster.describe_exits())
                if 2 not in cluster.get_exit_codes():
                    break
            assert_equal((start, is_settled), (0, True), "the number of exits of node 2, and whether it caught up")
    finally:
        for node in cluster.nodes:
            shutil.rmtree(cluster.get_node_directory(node) / "data", ignore_errors=True)


run_scenarios({"releases": check_catch_up})
