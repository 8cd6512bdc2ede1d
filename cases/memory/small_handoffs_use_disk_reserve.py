"""Revokes continue after a wave of reassignments, each of which copies less than 4 MiB."""

import concurrent.futures
import shutil
import time

from checks import assert_equal, log_message, run_scenarios
from cluster import MIB, Cluster, create_mutation, generate_text
from disks import enter_mount_namespace, mount_disk, shrink_disk

TEAMS = [f"t{index}" for index in range(8)]
PATIENTS = [f"p{index}" for index in range(120)]


def check_revoke():
    cluster = Cluster("400m", partition_count=2, node_count=1, replica_count=1)
    data_directory = cluster.get_node_directory(0) / "data"
    mount_disk(data_directory, 2048)
    with cluster, concurrent.futures.ThreadPoolExecutor(len(PATIENTS)) as pool:
        token = cluster.create_teams(TEAMS, "nurse")
        cluster.assign_patients({patient: TEAMS[:1] for patient in PATIENTS})
        for patient in PATIENTS:
            cluster.push_until_final(token, [create_mutation(patient, "photo", {"image": generate_text(550_000)})])
        shrink_disk(data_directory, 400 * MIB)
        time.sleep(2)  # The node measures its free space periodically.
        for patient in PATIENTS:
            pool.submit(cluster.send_request, 0, "PUT", f"/v1/admin/patients/{patient}/teams", {"teams": TEAMS})

        samples = []
        for _ in range(100):
            samples.append(shutil.disk_usage(data_directory).free // MIB)
            time.sleep(0.2)
        log_message(f"at least {min(samples)} MiB were free")
        status, body = cluster.send_request(0, "DELETE", "/v1/admin/teams/t0/members/nurse", timeout=30)
        assert_equal(status, 200, f"status of a revoke ({body.get('detail')})")
    shutil.rmtree(cluster.directory, ignore_errors=True)


enter_mount_namespace()
run_scenarios({"120 patients gain 7 teams": check_revoke})
