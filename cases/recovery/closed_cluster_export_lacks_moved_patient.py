"""A cluster whose partitions disagree can be backed up, also if a partition has lost the arrival of a patient."""

from checks import assert_true, run_scenarios, wait_until
from restorable_cluster import RestorableCluster

TEAMS = [f"team-{index}" for index in range(6)]
PATIENTS = [f"p{index}" for index in range(24)]


def is_closed(cluster, node):
    status, response = cluster.send_request(node, "GET", "/v1/admin/cluster")
    return status == 200 and response["isClosed"]


def check_backup():
    with RestorableCluster(heap="400m", node_count=3, partition_count=6) as cluster:
        token = cluster.create_teams(TEAMS, "nurse")
        teams_by_node = {cluster.list_replicas(team, token)[0]: team for team in TEAMS}
        cluster.assign_patients({patient: [teams_by_node[1]] for patient in PATIENTS})
        cluster.copy_disk(2)
        cluster.assign_patients({patient: [teams_by_node[2]] for patient in PATIENTS})
        cluster.stop_nodes(2)
        cluster.restore_disk(2)
        cluster.start_node(2)
        assert_true(wait_until(lambda: is_closed(cluster, 2), 90, 0.25), "isClosed is false")
        cluster.take_backup(cluster.create_archive_options())


run_scenarios({"the new home has an old disk": check_backup})
