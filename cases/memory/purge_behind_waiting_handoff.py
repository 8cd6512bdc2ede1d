"""A patient can be purged in a disk shortage, also after a reassignment whose copies do not fit."""

import functools
import shutil
import time

from checks import assert_equal, run_scenarios
from cluster import MIB, Cluster, create_mutation, generate_text
from disks import enter_mount_namespace, mount_disk, shrink_disk


def check_purge(team_count):
    cluster = Cluster("400m", partition_count=2, node_count=1, replica_count=1)
    data_directory = cluster.get_node_directory(0) / "data"
    mount_disk(data_directory, 2048)
    with cluster:
        teams = [f"t{index}" for index in range(team_count)]
        token = cluster.create_teams(teams, "nurse")
        cluster.assign_patients({"p1": teams[:1]})
        cluster.push_until_final(token, [create_mutation("p1", "photo", {"image": generate_text(900_000)})])
        shrink_disk(data_directory, 300 * MIB)
        time.sleep(5)  # The node measures its free space periodically.
        cluster.send_request(0, "PUT", "/v1/admin/patients/p1/teams", {"teams": teams}, timeout=30)
        status, body = cluster.send_request(
            0, "POST", "/v1/admin/purges", {"scope": "patient", "patient": "p1"}, timeout=30
        )
        assert_equal(status, 200, f"status of the purge ({body.get('detail')})")
    shutil.rmtree(cluster.directory, ignore_errors=True)


enter_mount_namespace()
run_scenarios({"16 teams": functools.partial(check_purge, 16), "control: 2 teams": functools.partial(check_purge, 2)})
