"""Reads and revokes continue after 58 MB of imports into shared patients, on disks above limits.minFreeDiskMegabytes."""

import functools
import json
import shutil
import threading

from checks import assert_equal, assert_true, log_message, run_scenarios, wait_until
from cluster import MIB, Cluster, create_mutation, generate_text
from disks import enter_mount_namespace, mount_disk

PATIENTS = [f"shared-{index}" for index in range(8)]


def check_revoke(team_count, timeout_seconds):
    cluster = Cluster("600m", partition_count=8)
    disks = [cluster.get_node_directory(node) / "data" for node in cluster.nodes]
    for disk in disks:
        mount_disk(disk, 1200)
    try:
        with cluster:
            teams = [f"t{index}" for index in range(team_count)]
            token = cluster.create_teams([*teams, "unrelated"], "nurse")
            cluster.assign_patients({"other": ["unrelated"]} | {patient: teams for patient in PATIENTS})
            cluster.push_until_final(token, [create_mutation("other", "chart", {"pulse": 64})])
            cursor = cluster.pull_until_current("unrelated", token)[1]
            records = [{"record": f"r{index}", "fields": {"image": generate_text(900_000)}} for index in range(8)]
            for index, patient in enumerate(PATIENTS):
                line = json.dumps({"patient": patient, "teams": teams, "records": records}).encode()
                arguments, options = ("POST", "/v1/admin/import", line), {"nodes": [index % 3]}
                threading.Thread(target=cluster.send_with_retry, args=arguments, kwargs=options, daemon=True).start()
            # Compaction can free space again, so a revoke at one instant would show the bug only sometimes.
            is_reserve_used = wait_until(
                lambda: any(shutil.disk_usage(disk).free < 256 * MIB for disk in disks), timeout_seconds
            )
            log_message("free MiB:", [shutil.disk_usage(disk).free // MIB for disk in disks])
            assert_true(not is_reserve_used, "a disk has less than the 256 MiB that its log needs for a revoke")
            path = "/v1/teams/unrelated/pull"
            statuses = [
                cluster.send_request(node, "POST", path, {"cursor": cursor}, token, 5)[0] for node in cluster.nodes * 2
            ]
            log_message("statuses of the pulls:", statuses)
            assert_true(200 in statuses, f"no node serves a pull of an unrelated team: {statuses}")
            path = "/v1/admin/teams/unrelated/members/nurse"
            status, body = cluster.send_with_retry("DELETE", path, timeout=20, retry_timeout=30)
            log_message("free MiB:", [shutil.disk_usage(disk).free // MIB for disk in disks])
            assert_equal(status, 200, f"status of a revoke after 30 s of retries ({body.get('detail')})")
    finally:
        for disk in disks:
            shutil.rmtree(disk, ignore_errors=True)


enter_mount_namespace()
run_scenarios(
    {"64 teams": functools.partial(check_revoke, 64, 150), "control: 2 teams": functools.partial(check_revoke, 2, 30)}
)
