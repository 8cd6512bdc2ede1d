"""Concurrent reassignments of large patients leave 256 MiB free, as docs/operations/shortages.md says."""

import concurrent.futures
import shutil
import time

from checks import assert_true, run_scenarios
from cluster import MIB, Cluster, create_mutation, generate_text
from disks import enter_mount_namespace, mount_disk

PATIENTS = [f"p{index}" for index in range(8)]
MIN_EXPECTED_FREE_MIB = 256


def check_free_space(team_count, observation_seconds):
    cluster = Cluster("600m", partition_count=8)
    disks = [cluster.get_node_directory(node) / "data" for node in cluster.nodes]
    for disk in disks:
        mount_disk(disk, 1200)
    try:
        with cluster, concurrent.futures.ThreadPoolExecutor(len(PATIENTS)) as pool:
            teams = [f"t{index}" for index in range(team_count)]
            token = cluster.create_teams(teams, "nurse")
            cluster.assign_patients({patient: [teams[index % team_count]] for index, patient in enumerate(PATIENTS)})
            for patient in PATIENTS:
                for index in range(8):
                    cluster.push_until_final(
                        token, [create_mutation(patient, f"r{index}", {"image": generate_text(900_000)})]
                    )
            for patient in PATIENTS:
                pool.submit(cluster.send_request, 0, "PUT", f"/v1/admin/patients/{patient}/teams", {"teams": teams})

            deadline = time.monotonic() + observation_seconds
            while time.monotonic() < deadline:
                free_mib = min(shutil.disk_usage(disk).free // MIB for disk in disks)
                assert_true(free_mib >= MIN_EXPECTED_FREE_MIB, f"a disk has only {free_mib} MiB free")
                time.sleep(0.2)
    finally:
        for disk in disks:
            shutil.rmtree(disk, ignore_errors=True)


enter_mount_namespace()
run_scenarios({"64 teams": lambda: check_free_space(64, 240)})
