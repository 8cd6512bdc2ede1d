"""Revokes continue if a node of three fails after reassignments that a full follower has missed."""

import shutil
import time

from case_support import erase_patients
from checks import assert_equal, log_message, run_scenarios
from cluster import MIB, Cluster, create_mutation, generate_text
from disks import enter_mount_namespace, mount_disk, shrink_disk

FULL_NODE, STOPPED_NODE = 1, 2
PATIENTS = [f"p{index}" for index in range(30)]


def check_revoke():
    cluster = Cluster("500m", partition_count=2)
    data_directory = cluster.get_node_directory(FULL_NODE) / "data"
    mount_disk(data_directory, 2048)
    with cluster:
        token = cluster.create_teams(["north", "south"], "nurse")
        cluster.assign_patients({patient: ["north"] for patient in [*PATIENTS, "other", "erased"]})
        for patient in PATIENTS:
            for index in range(6):
                cluster.push_until_final(
                    token, [create_mutation(patient, f"r{index}", {"image": generate_text(900_000)})]
                )
        erase_patients(cluster, ["erased"])  # The sweep deletes the log, whose space FULL_NODE could reclaim.
        time.sleep(10)
        shrink_disk(data_directory, 240 * MIB)
        time.sleep(10)  # FULL_NODE measures its free space periodically.
        for patient in PATIENTS:
            path = f"/v1/admin/patients/{patient}/teams"
            status, _ = cluster.send_with_retry("PUT", path, {"teams": ["north", "south"]}, nodes=[0], retry_timeout=10)
            log_message(f"the assignment of {patient} got {status}")
            if status != 200:
                break
        cluster.call_admin("POST", "purges", {"scope": "patient", "patient": "other"}, nodes=[0])
        cluster.call_admin("POST", "erasure-sweeps", nodes=[0])
        time.sleep(20)
        cluster.stop_nodes(STOPPED_NODE)
        for team in ("north", "south"):
            path = f"/v1/admin/teams/{team}/members/nurse"
            status, body = cluster.send_with_retry("DELETE", path, timeout=20, retry_timeout=40, nodes=[0, FULL_NODE])
            log_message(f"revoke in {team}: {status}, {shutil.disk_usage(data_directory).free // MIB} MiB free")
            assert_equal(status, 200, f"status of a revoke after 40 s of retries ({body.get('detail')})")
    shutil.rmtree(cluster.directory, ignore_errors=True)


enter_mount_namespace()
run_scenarios(
    {
        "30 patients of 5.4 MB gain a team": check_revoke,
    }
)
