"""The export of a permanently closed cluster has no text of a patient whose purge a directory still stores."""

import json

from checks import assert_equal, run_scenarios, wait_until
from cluster import create_mutation
from restorable_cluster import RestorableCluster

TEAMS = [f"team-{index}" for index in range(6)]
PATIENTS = [f"p{index}" for index in range(36)]
OLD_NODE = 2


def is_closed(cluster):
    status, response = cluster.send_request(OLD_NODE, "GET", "/v1/admin/cluster")
    return status == 200 and response["isClosed"]


def read_snapshot_events(cluster):
    """Reads the pages themselves, because the content of the command's file depends on the order of their arrival."""
    events = []
    for page in cluster.call_admin("POST", "export")["streams"]:
        while page.get("isSnapshot", True):
            page = cluster.call_admin("POST", "export/pages", {"cursor": page["cursor"]})
            events += page["events"]
    return events


def check_export():
    with RestorableCluster(heap="400m", node_count=3, partition_count=6) as cluster:
        token = cluster.create_teams(TEAMS, "nurse")
        teams_by_node = {cluster.list_replicas(team, token)[0]: team for team in TEAMS}
        cluster.assign_patients({patient: [teams_by_node[OLD_NODE]] for patient in PATIENTS})
        mutations = [create_mutation(patient, "chart", {"text": f"text-{patient}."}) for patient in PATIENTS]
        cluster.push_until_final(token, mutations)
        cluster.copy_disk(OLD_NODE)
        cluster.run_batch([("POST", "purges", {"scope": "patient", "patient": patient}) for patient in PATIENTS])
        cluster.stop_nodes(OLD_NODE)
        cluster.restore_disk(OLD_NODE)
        cluster.start_node(OLD_NODE)
        if not wait_until(lambda: is_closed(cluster), 90, 0.25):
            raise TimeoutError("isClosed is false after 90 s")
        purged_patients = {purge["patient"] for purge in cluster.call_admin("GET", "purges?limit=1000")["purges"]}
        export_text = json.dumps(read_snapshot_events(cluster))
        exported_patients = sorted(patient for patient in purged_patients if f"text-{patient}." in export_text)
        assert_equal(exported_patients, [], "purged patients with text in the export")


run_scenarios({"the home has an old disk": check_export})
