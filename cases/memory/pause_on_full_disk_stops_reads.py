"""Reads continue on full disks, also if the disks fill while a checkpoint stores a large shared write."""

import functools
import json
import shutil
import threading
import time

from checks import assert_true, log_message, run_scenarios, wait_until
from cluster import MIB, Cluster, create_mutation, generate_text
from disks import enter_mount_namespace, mount_disk, shrink_disk


def check_pull(team_count):
    cluster = Cluster("400m", partition_count=8)
    disks = [cluster.get_node_directory(node) / "data" for node in cluster.nodes]
    for disk in disks:
        mount_disk(disk, 2048)
    with cluster:
        teams = [f"t{index}" for index in range(team_count)]
        token = cluster.create_teams([*teams, "unrelated"], "nurse")
        cluster.assign_patients({"other": ["unrelated"], "shared": teams})
        cluster.push_until_final(token, [create_mutation("other", "chart", {"pulse": 64})])
        cursor = cluster.pull_until_current("unrelated", token)[1]
        records = [{"record": f"r{index}", "fields": {"image": generate_text(900_000)}} for index in range(8)]
        line = json.dumps({"patient": "shared", "teams": teams, "records": records}).encode()
        thresholds = {disk: shutil.disk_usage(disk).used + 30 * MIB for disk in disks}
        threading.Thread(target=cluster.send_request, args=(0, "POST", "/v1/admin/import", line), daemon=True).start()
        wait_until(lambda: all(shutil.disk_usage(disk).used > thresholds[disk] for disk in disks), 8, 0.01)
        for disk in disks:
            shrink_disk(disk, 40 * MIB)
        time.sleep(5)
        log_message("free MiB:", [shutil.disk_usage(disk).free // MIB for disk in disks])
        path, statuses = "/v1/teams/unrelated/pull", []
        for node in cluster.nodes * 2:
            status, body = cluster.send_request(node, "POST", path, {"cursor": cursor}, token, 5)
            statuses.append(status)
        log_message("statuses of the pulls:", statuses)
        assert_true(200 in statuses, f"no node serves a pull of an unrelated team: {statuses}, {body}")


enter_mount_namespace()
run_scenarios({"64 teams": functools.partial(check_pull, 64), "control: 2 teams": functools.partial(check_pull, 2)})
