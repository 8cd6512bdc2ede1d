"""X4: the export of a permanently closed cluster has no text of a purge that a directory still stores."""

import json

from checks import assert_equal, assert_true, run_scenarios, wait_until
from cluster import create_mutation
from restorable_cluster import RestorableCluster

TEAMS = [f"team-{index}" for index in range(6)]
PATIENTS = [f"p{index}" for index in range(48)]
OLD_NODE = 2
SCOPES = {
    "patient": ({"scope": "patient"}, {"chart", "visit", "draft"}),
    "records": ({"scope": "records", "records": ["visit"]}, {"visit"}),
    "write": ({"scope": "write", "key": "draft"}, {"draft"}),
}
SCOPES_BY_PATIENT = {patient: list(SCOPES)[index % len(SCOPES)] for index, patient in enumerate(PATIENTS)}


def is_closed(cluster):
    status, response = cluster.send_request(OLD_NODE, "GET", "/v1/admin/cluster")
    return status == 200 and response["isClosed"]


def read_events(cluster, streams):
    """Reads the pages themselves, because the content of the command's file depends on the order of their arrival."""
    events = []
    for page in streams:
        while page.get("heartbeat") is None:
            page = cluster.call_admin("POST", "export/pages", {"cursor": page["cursor"]})
            events += page["events"]
    return events


def write_patients(cluster, token):
    """Gives each patient the records `chart` and `visit`, and the discarded write `draft`."""
    for record in ["chart", "visit"]:
        mutations = [create_mutation(patient, record, {"text": f"{record}-{patient}."}) for patient in PATIENTS]
        cluster.push_until_final(token, mutations)
    drafts = [
        create_mutation(patient, "missing", {"text": f"draft-{patient}."}, op="update", key="draft")
        for patient in PATIENTS
    ]
    cluster.push_until_final(token, drafts)
    for patient in PATIENTS:
        cluster.call_admin("POST", f"patients/{patient}/held/draft/discard")


def check_texts(events, purged_patients, source):
    text = json.dumps(events)
    for patient in PATIENTS:
        purged_names = SCOPES[SCOPES_BY_PATIENT[patient]][1] if patient in purged_patients else set()
        names = {name for name in ["chart", "visit", "draft"] if f"{name}-{patient}." in text}
        assert_equal(names, {"chart", "visit", "draft"} - purged_names, f"texts of {patient} in {source}")


def check_export():
    with RestorableCluster(heap="400m", node_count=3, partition_count=6) as cluster:
        token = cluster.create_teams(TEAMS, "nurse")
        teams_by_node = {cluster.list_replicas(team, token)[0]: team for team in TEAMS}
        cluster.assign_patients({patient: [teams_by_node[OLD_NODE]] for patient in PATIENTS})
        early_streams = cluster.call_admin("POST", "export")["streams"]
        write_patients(cluster, token)
        cluster.copy_disk(OLD_NODE)
        cluster.run_batch(
            [
                ("POST", "purges", SCOPES[scope][0] | {"patient": patient})
                for patient, scope in SCOPES_BY_PATIENT.items()
            ]
        )
        cluster.stop_nodes(OLD_NODE)
        cluster.restore_disk(OLD_NODE)
        cluster.start_node(OLD_NODE)
        if not wait_until(lambda: is_closed(cluster), 90, 0.25):
            raise TimeoutError("isClosed is false after 90 s")
        purged_patients = {purge["patient"] for purge in cluster.call_admin("GET", "purges?limit=1000")["purges"]}
        assert_true(
            {SCOPES_BY_PATIENT[patient] for patient in purged_patients} == set(SCOPES), "no purge of a scope is listed"
        )

        check_texts(read_events(cluster, early_streams), purged_patients, "the snapshot and the changes")
        responses = [cluster.send_with_retry("GET", f"/v1/admin/export/patients/{patient}") for patient in PATIENTS]
        check_texts(responses, purged_patients, "the exports of single patients")
        archive_options = cluster.create_archive_options()
        settings = cluster.take_backup(archive_options)

    with RestorableCluster(cluster, settings, heap="400m") as restored_cluster:
        restored_cluster.run_command("restore", *archive_options)
        streams = restored_cluster.call_admin("POST", "export")["streams"]
        check_texts(read_events(restored_cluster, streams), purged_patients, "the restored cluster")


run_scenarios({"the home has an old disk": check_export})
