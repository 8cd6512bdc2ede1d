"""A reassignment whose copies do not fit the disk blocks no read, export, purge or erasure."""

import functools
import shutil
import time

from case_support import erase_patients
from checks import assert_equal, run_scenarios
from cluster import MIB, Cluster, create_mutation, generate_text
from disks import enter_mount_namespace, mount_disk, shrink_disk

TEAMS = [f"t{index}" for index in range(16)]


def check_purge(new_teams, photo_count, expected_status=503):
    cluster = Cluster("400m", partition_count=2, node_count=1, replica_count=1)
    data_directory = cluster.get_node_directory(0) / "data"
    mount_disk(data_directory, 2048)
    with cluster:
        token = cluster.create_teams(TEAMS, "nurse")
        cluster.assign_patients({"p1": TEAMS[:1], "p2": TEAMS[:1]})
        for index in range(photo_count):
            cluster.push_until_final(token, [create_mutation("p1", f"photo{index}", {"image": generate_text(900_000)})])
        cluster.call_admin("POST", "export")
        shrink_disk(data_directory, 300 * MIB)
        time.sleep(2)  # The node measures its free space periodically.
        status, _ = cluster.send_request(0, "PUT", "/v1/admin/patients/p1/teams", {"teams": new_teams}, timeout=30)
        assert_equal(status, expected_status, "status of the reassignment")

        for path in ("patients/p1", "export/patients/p1"):
            assert_equal(cluster.send_request(0, "GET", f"/v1/admin/{path}", timeout=30)[0], 200, f"status of {path}")
        erase_patients(cluster, ["p2"])
        status, body = cluster.send_request(
            0, "POST", "/v1/admin/purges", {"scope": "patient", "patient": "p1"}, timeout=30
        )
        assert_equal(status, 200, f"status of the purge ({body.get('detail')})")
    shutil.rmtree(cluster.directory, ignore_errors=True)


enter_mount_namespace()
run_scenarios(
    {
        "16 teams": functools.partial(check_purge, TEAMS, 1),
        "a move": functools.partial(check_purge, TEAMS[1:2], 7),
        "control: 2 teams": functools.partial(check_purge, TEAMS[:2], 1, 200),
    }
)
