"""A cluster whose partitions disagree can be backed up, also if a partition has lost the arrival of a patient."""

import json
import re

from checks import assert_equal, assert_true, run_scenarios, wait_until
from cluster import create_mutation
from restorable_cluster import RestorableCluster

TEAMS = [f"team-{index}" for index in range(6)]
PATIENTS = [f"p{index}" for index in range(24)]
SHARED_PATIENTS = PATIENTS[::2]


def is_closed(cluster, node):
    status, response = cluster.send_request(node, "GET", "/v1/admin/cluster")
    return status == 200 and response["isClosed"]


def check_backup():
    with RestorableCluster(heap="400m", node_count=3, partition_count=6) as cluster:
        token = cluster.create_teams(TEAMS, "nurse")
        teams_by_node = {cluster.list_replicas(team, token)[0]: team for team in TEAMS}
        cluster.assign_patients({patient: [teams_by_node[1]] for patient in PATIENTS})
        cluster.push_until_final(token, [create_mutation(patient, "chart", {"name": patient}) for patient in PATIENTS])
        cluster.copy_disk(2)
        new_teams = {
            patient: [teams_by_node[2], *([teams_by_node[0]] if patient in SHARED_PATIENTS else [])]
            for patient in PATIENTS
        }
        cluster.assign_patients(new_teams)
        cluster.stop_nodes(2)
        cluster.restore_disk(2)
        cluster.start_node(2)
        assert_true(wait_until(lambda: is_closed(cluster, 2), 90, 0.25), "isClosed is false")
        archive_options = cluster.create_archive_options()
        output = cluster.run_command("backup", "run", *archive_options, "--once")
        backups = json.loads(cluster.run_command("backup", "list", *archive_options, "--json"))["backups"]

    lost_patients = set(re.findall(r"the records of patient (\S+) are lost", output))
    assert_true(lost_patients, "the backup names no lost patient")
    assert_equal(lost_patients & set(SHARED_PATIENTS), set(), "lost patients that have a mirror")
    with RestorableCluster(cluster, {"restoreDataId": backups[-1]["dataId"]}, heap="400m") as restored_cluster:
        restored_cluster.run_command("restore", *archive_options)
        for patient in PATIENTS:
            expected_records = {} if patient in lost_patients else {"chart": {"name": patient}}
            assert_equal(restored_cluster.get_records(patient), expected_records, f"records of {patient}")


run_scenarios({"the new home has an old disk": check_backup})
