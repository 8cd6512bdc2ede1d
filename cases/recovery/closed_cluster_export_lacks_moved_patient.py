"""A cluster whose partitions disagree can be backed up, also if a partition has lost the arrival of a patient."""

import itertools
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


def check_held_writes():
    """Both homes have the same version. The teams cover both orders of the two homes' partitions."""
    with RestorableCluster(heap="400m", node_count=3, partition_count=6) as cluster:
        token = cluster.create_teams(TEAMS, "nurse")
        old_teams = [team for team in TEAMS if cluster.list_replicas(team, token)[0] == 1]
        moves = list(itertools.product(old_teams, [team for team in TEAMS if team not in old_teams]))
        moves_by_patient = dict(zip(PATIENTS, itertools.cycle(moves)))
        cluster.assign_patients({patient: [move[0]] for patient, move in moves_by_patient.items()})
        cluster.call_admin("POST", "export")
        cluster.push_until_final(token, [create_mutation(patient, "chart", {"name": patient}) for patient in PATIENTS])
        cluster.copy_disk(1)
        cluster.assign_patients({patient: [move[1]] for patient, move in moves_by_patient.items()})
        drafts = [create_mutation(patient, "missing", {"text": "draft"}, op="update") for patient in PATIENTS]
        assert_equal({result["status"] for result in cluster.push_until_final(token, drafts)}, {"held"}, "results")
        cluster.stop_nodes(1)
        cluster.restore_disk(1)
        cluster.start_node(1)
        is_cluster_closed = wait_until(lambda: all(is_closed(cluster, node) for node in cluster.nodes), 90, 0.25)
        assert_true(is_cluster_closed, "isClosed is false")
        pages = {patient: cluster.call_admin("GET", f"export/patients/{patient}") for patient in PATIENTS}

    incomplete_patients = [patient for patient, page in pages.items() if not page["events"][0]["held"]]
    assert_equal(incomplete_patients, [], "patients whose export lacks the held write")


run_scenarios({"the new home has an old disk": check_backup, "the former home has an old disk": check_held_writes})
