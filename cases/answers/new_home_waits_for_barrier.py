"""A patient's new home takes no write while the old home cannot reach another of the patient's teams.

Each team has one replica, on a node of its own. The case fails with simulation/mutations/no-handoff-barrier.patch.
"""

from concurrent.futures import ThreadPoolExecutor

from checks import assert_equal, assert_true, run_scenarios, wait_until
from cluster import Cluster, create_mutation

OLD_NODE, MIRROR_NODE, NEW_NODE = 0, 1, 2
# The reassignment starts only for a patient whose directory is not on the mirror's node.
PATIENT_COUNT = 12
CANDIDATE_TEAM_COUNT = 12


def find_team(prefix, node):
    teams = [f"{prefix}-{index}" for index in range(CANDIDATE_TEAM_COUNT)]
    cluster.create_teams(teams, "nurse")
    return next(team for team in teams if cluster.list_replicas(team, token) == [node])


def list_events(node, team, cursor=None):
    return cluster.pull_until_current(team, token, cursor, nodes=[node])[0]


def push_once(node, mutation):
    return cluster.push_mutations(token, [mutation], node, timeout=4)["applied"] == 1


def check_reassignment(prefix, keeps_mirror):
    # The first team becomes the home.
    new = find_team(f"{prefix}-1", NEW_NODE)
    old = find_team(f"{prefix}-2", OLD_NODE)
    mirror = find_team(f"{prefix}-3", MIRROR_NODE)
    patients = [f"{prefix}-{index}" for index in range(PATIENT_COUNT)]
    cluster.assign_patients({patient: [old, mirror] for patient in patients})
    cluster.push_until_final(token, [create_mutation(patient, "first", {"n": 1}) for patient in patients])
    cursor = cluster.pull_until_current(mirror, token)[1]
    final_teams = {"teams": [new, mirror] if keeps_mirror else [new]}
    second_writes = [create_mutation(patient, "second", {"n": 2}, team=old) for patient in patients]
    third_writes = [create_mutation(patient, "third", {"n": 3}, team=new) for patient in patients]

    def request_reassignment(patient):
        cluster.send_request(NEW_NODE, "PUT", f"/v1/admin/patients/{patient}/teams", final_teams, timeout=2)

    cluster.set_links([(OLD_NODE, MIRROR_NODE), (MIRROR_NODE, OLD_NODE)])
    try:
        # The proxy reads its links periodically, and a write is acknowledged until then.
        wait_until(lambda: not push_once(OLD_NODE, create_mutation(patients[0], "probe", {"n": 0})), 30)
        with ThreadPoolExecutor(PATIENT_COUNT) as pool:
            list(pool.map(lambda mutation: push_once(OLD_NODE, mutation), second_writes))
            list(pool.map(request_reassignment, patients))
            if not wait_until(lambda: any(event["type"] == "state" for event in list_events(NEW_NODE, new)), 30):
                raise RuntimeError("no patient has reached its new home")
            is_applied = list(pool.map(lambda mutation: push_once(NEW_NODE, mutation), third_writes))
        events = list_events(MIRROR_NODE, mirror, cursor)
    finally:
        cluster.set_links()
    for patient in (patient for patient, is_acknowledged in zip(patients, is_applied) if is_acknowledged):
        own_events = [event for event in events if event.get("patient") == patient]
        assert_true(
            any(event["type"] == "remove" for event in own_events) or list_records(own_events) >= {"second", "third"},
            f"a current pull of the mirror lacks a write to {patient} that precedes an acknowledged one, or its removal",
        )
    cluster.assign_patients({patient: final_teams["teams"] for patient in patients})
    results = cluster.push_until_final(token, second_writes + third_writes)
    assert_equal({result["status"] for result in results}, {"applied"}, "results after the link is restored")
    if keeps_mirror:
        events = list_events(MIRROR_NODE, mirror, cursor)
        for patient in patients:
            versions = [event["version"] for event in events if event.get("patient") == patient]
            assert_equal(versions, list(range(2, max(4, len(versions) + 2))), f"versions of {patient} in the mirror")


def list_records(events):
    return {operation["record"] for event in events for operation in event.get("operations", [])}


with Cluster("400m", partition_count=6, replica_count=1, use_proxy=True) as cluster:
    token = cluster.sign_token(sub="nurse", device="tablet")
    run_scenarios(
        {
            "the mirror loses the patient": lambda: check_reassignment("lost", False),
            "the mirror keeps the patient": lambda: check_reassignment("kept", True),
        }
    )
