"""A cluster is upgraded one node at a time, under load and with a running backup, as docs/operations/upgrading.md describes.

No write fails for good, no tablet resyncs, and the backup has every write. Both releases send snapshots to the other.
Tablets with the previous release's libraries follow throughout, and the new libraries then open their stores.
"""

import contextlib
import itertools
import json
import random
import re
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

from case_support import erase_patients, start_command, wait_for_output
from checks import assert_equal, assert_true, log_message, run_scenarios, wait_until
from cluster import DISTRIBUTION, create_mutation
from device import Device
from distribution import build_drivers, build_previous_level
from restorable_cluster import RestorableCluster

TEAMS = ["north", "south", "east", "west"]
TEAMS_BY_PATIENT = {f"{team}-patient": [team] for team in TEAMS} | {"shared": TEAMS[:2], "moving": TEAMS[2:3]}
PAUSE_SECONDS = 0.1
CLIENT_KINDS = ("java", "node")


class Load:
    """Writes to every patient, reassigns one of them, pulls every team, and writes on tablets, each on a thread."""

    def __init__(self, cluster, token, tablets):
        self.cluster, self.token, self.tablets = cluster, token, tablets
        self.records_by_patient = {patient: set() for patient in TEAMS_BY_PATIENT}
        self.pulled_records_by_patient = {patient: [] for patient in TEAMS_BY_PATIENT}
        self.cursors = {team: cluster.pull_until_current(team, token)[1] for team in TEAMS}
        self.destinations = itertools.cycle(TEAMS[2:])
        self.stop_event = threading.Event()
        self.pool = ThreadPoolExecutor()
        steps = (self.write_records, self.move_patient, self.pull_teams, self.write_notes)
        self.step_counts = dict.fromkeys(steps, 0)
        self.futures = [self.pool.submit(self.repeat_step, step) for step in steps]

    def repeat_step(self, run_step):
        while not self.stop_event.wait(PAUSE_SECONDS):
            run_step()
            self.step_counts[run_step] += 1

    def write_records(self):
        record = f"visit-{self.step_counts[self.write_records]}"
        mutations = [create_mutation(patient, record, {"note": record}) for patient in TEAMS_BY_PATIENT]
        # A tablet's write to the moving patient could be held, which is no failure of the upgrade.
        results = self.cluster.push_until_final(self.token, mutations[:-1])
        results += self.cluster.push_until_final(self.cluster.admin_token, mutations[-1:])
        assert_equal({result["status"] for result in results}, {"applied"}, f"statuses of {results}")
        for records in self.records_by_patient.values():
            records.add(record)

    def write_notes(self):
        for tablet in self.tablets:
            tablet.write_note()

    def move_patient(self):
        self.cluster.call_admin("PUT", "patients/moving/teams", {"teams": [next(self.destinations)]})

    def pull_teams(self):
        for team in TEAMS:
            events, self.cursors[team] = self.cluster.pull_until_current(team, self.token, self.cursors[team])
            resyncs = [event for event in events if event["type"] == "resync" and event["reason"] != "access_gained"]
            assert_equal(resyncs, [], f"resyncs of team {team}")
            for event in events:
                if event["type"] == "change" and TEAMS_BY_PATIENT.get(event["patient"], [None])[0] == team:
                    records = [operation["record"] for operation in event["operations"]]
                    self.pulled_records_by_patient[event["patient"]] += records

    def wait_for_progress(self):
        """Returns when each step has run twice more, and raises the failure of any."""
        start_counts = dict(self.step_counts)
        has_progressed = wait_until(
            lambda: (
                any(future.done() for future in self.futures)
                or all(self.step_counts[step] > count + 1 for step, count in start_counts.items())
            ),
            150,
        )
        for future in self.futures:
            if future.done():
                future.result()
        assert_true(has_progressed, "the load has made no progress for 150 s")

    def stop_threads(self):
        self.stop_event.set()
        self.pool.shutdown()

    def check_pulls(self):
        for future in self.futures:
            future.result()
        self.pull_teams()
        for patient in TEAMS_BY_PATIENT.keys() - {"moving"}:
            pulled_records = sorted(self.pulled_records_by_patient[patient])
            assert_equal(pulled_records, sorted(self.records_by_patient[patient]), f"pulled changes of {patient}")

    def check_records(self, cluster):
        for patient, records in self.records_by_patient.items():
            expected_records = {record: {"note": record} for record in records}
            assert_equal(cluster.get_records(patient), expected_records, f"records of {patient}")


class Tablet:
    """One store, which starts with the library of the distribution previous. It writes to its own patient."""

    def __init__(self, cluster, kind, previous, exit_stack):
        self.cluster, self.kind, self.exit_stack = cluster, kind, exit_stack
        self.patient = f"{kind}-patient"
        self.records = {}
        cluster.assign_patients({self.patient: TEAMS[:1]})
        self.open_store(Device(kind, previous, build_drivers(previous)))
        self.device.call_method("sync")
        self.initial_resyncs = self.list_resyncs()
        assert_true(self.initial_resyncs, f"the {kind} client has not reported the resyncs of its first sync")
        self.device.call_method("startFollowing")

    def open_store(self, device):
        self.device = self.exit_stack.enter_context(device)
        device.open_store(self.cluster, self.cluster.sign_token(sub="nurse", device=self.kind), f"{self.kind}.db")

    def write_note(self):
        record = f"note-{len(self.records)}"
        self.records[record] = {"note": record}
        self.device.write_fields(self.patient, "create", record, self.records[record])

    def read_charts(self):
        return {patient: self.device.call_method("getRecords", patient) for patient in TEAMS_BY_PATIENT}

    def list_resyncs(self):
        events = self.device.call_method("listEvents")
        return [event for event in events if "resync" in event and "access_gained" not in event]

    def check_sync(self, load, expected_resyncs):
        self.device.call_method("sync")
        assert_equal(self.device.call_method("listWrites"), [], f"unapplied writes of the {self.kind} client")
        assert_equal(self.cluster.get_records(self.patient), self.records, f"records of {self.patient}")
        for patient, chart in self.read_charts().items():
            assert_equal(set(chart), load.records_by_patient[patient], f"{patient} in the {self.kind} client")
        assert_equal(self.list_resyncs(), expected_resyncs, f"resyncs of the {self.kind} client")

    def upgrade_library(self, load):
        """The load must have stopped. The previous library is killed with a queued write."""
        self.check_sync(load, self.initial_resyncs)
        self.device.call_method("stopFollowing")
        self.write_note()
        charts = self.read_charts()
        self.device.kill_process()
        self.open_store(Device(self.kind))
        assert_equal(self.read_charts(), charts, f"charts in the upgraded store of the {self.kind} client")
        assert_equal(self.device.call_method("listWrites"), ["queued"], f"writes of the {self.kind} client")
        self.check_sync(load, [])


def read_log(cluster, node):
    return (cluster.get_node_directory(node) / "server.log").read_text(errors="replace")


def stop_node(cluster, node):
    cluster.stop_nodes(node, signal_number=signal.SIGTERM)


def start_node(cluster, load, node, distribution):
    cluster.distribution = distribution
    cluster.start_node(node)
    assert_true(cluster.wait_until_settled(), f"the cluster did not settle after the start of node {node}")
    load.wait_for_progress()


def restart_node(cluster, load, node, distribution):
    stop_node(cluster, node)
    load.wait_for_progress()
    start_node(cluster, load, node, distribution)


def rebuild_node(cluster, load, node, distribution):
    """Restarts node with an empty disk, after a sweep has cut the logs, so that its peers send snapshots."""
    patient = f"purged-{random.getrandbits(32)}"
    cluster.assign_patients({patient: TEAMS})
    erase_patients(cluster, [patient])
    log_lengths = {peer: len(read_log(cluster, peer)) for peer in cluster.nodes if peer != node}
    stop_node(cluster, node)
    cluster.wipe_disk(node)
    start_node(cluster, load, node, distribution)
    peer_logs = "".join(read_log(cluster, peer)[length:] for peer, length in log_lengths.items())
    groups = set(re.findall(rf"Group (\d+) sends its state at index \d+ to node {node}\.", peer_logs))
    log_message(f"node {node} has got snapshots of the groups {sorted(groups)}")
    assert_true(groups & set(map(str, range(cluster.partition_count))), f"node {node} got no snapshot of a partition")


def start_backup(cluster, distribution, archive_options, expected_output):
    cluster.distribution = distribution
    process = start_command(cluster, "backup", "run", *archive_options)
    wait_for_output(process, expected_output)
    return process


def check_refusal(cluster, node, distribution, level):
    cluster.distribution = distribution
    log_length = len(read_log(cluster, node))
    cluster.start_node(node)
    # The load would stop its retries at the exit of a process that the cluster lists.
    process = cluster.processes.pop(node)
    cluster.auxiliary_processes.append(process)
    wait_until(lambda: process.poll() is not None, 60)
    assert_equal(process.poll(), 1, "exit code of the previous release")
    log = read_log(cluster, node)[log_length:]
    assert_true(f"the cluster has committed feature level {level}" in log, f"the log names no level: {log[-1500:]}")


def list_missing_change_counts(cluster):
    """Returns the member that level 6 adds, for the load's store of each team, or None where it is absent."""
    stores = [store for team in TEAMS for store in cluster.call_admin("GET", f"teams/{team}/devices")["devices"]]
    stores = [store for store in stores if store["device"] not in CLIENT_KINDS]
    assert_equal(len(stores), len(TEAMS), f"number of the stores {stores}")
    return [store.get("missingChangeCount") for store in stores]


def roll_cluster(cluster, load, previous, archive_options):
    """Returns the process of the backup."""
    backup = start_backup(cluster, previous, archive_options, "is complete")
    restart_node(cluster, load, 0, DISTRIBUTION)
    rebuild_node(cluster, load, 0, DISTRIBUTION)
    restart_node(cluster, load, 1, DISTRIBUTION)
    rebuild_node(cluster, load, 2, previous)
    status = cluster.call_admin("GET", "cluster")
    old_level, level = status["featureLevel"], status["nodes"][0]["maxFeatureLevel"]
    assert_equal(level - old_level, 1, "distance from the level of PREVIOUS_LEVEL_COMMIT")
    exit_code, output = cluster.run_cli("commit-feature-level", old_level + 1)
    assert_true(exit_code != 0 and "cannot commit" in output, f"a level that node 2 lacks was not refused: {output}")

    restart_node(cluster, load, 2, DISTRIBUTION)
    log_message("node 1 is rolled back, and upgraded again")
    restart_node(cluster, load, 1, previous)
    restart_node(cluster, load, 1, DISTRIBUTION)
    assert_equal(backup.poll(), None, f"exit code of the previous release's backup ({backup.output_path.read_text()})")
    backup.terminate()
    backup.wait()
    backup = start_backup(cluster, DISTRIBUTION, archive_options, "Resuming backup")

    assert_equal(list_missing_change_counts(cluster), [None] * len(TEAMS), "missingChangeCount before the commit")
    log_message(f"level {level} is committed while node 2 is down")
    stop_node(cluster, 2)
    exit_code, output = cluster.run_cli("commit-feature-level", level)
    assert_equal(exit_code, 0, f"exit code of the commit ({output})")
    load.wait_for_progress()
    has_counts = wait_until(lambda: None not in list_missing_change_counts(cluster), 60)
    assert_true(has_counts, "a store has no missingChangeCount 60 s after the commit")
    check_refusal(cluster, 2, previous, level)
    start_node(cluster, load, 2, DISTRIBUTION)
    stop_node(cluster, 0)
    check_refusal(cluster, 0, previous, level)
    start_node(cluster, load, 0, DISTRIBUTION)
    rebuild_node(cluster, load, 1, DISTRIBUTION)
    assert_equal(cluster.call_admin("GET", "cluster")["featureLevel"], level, "featureLevel")
    assert_true(None not in list_missing_change_counts(cluster), "a store has lost its missingChangeCount")
    return backup


def wait_for_archive(cluster, archive_options):
    """Returns the description of the newest backup, once it has every acknowledged write."""
    start_time = time.time()
    while time.time() < start_time + 60:
        backup = json.loads(cluster.run_command("backup", "list", *archive_options, "--json"))["backups"][-1]
        if datetime.fromisoformat(backup["archivedThrough"]).timestamp() > start_time:
            return backup
    raise RuntimeError(f"the backup has not caught up within 60 s: {backup}")


def check_upgrade():
    previous = build_previous_level()
    with (
        RestorableCluster(node_count=3, replica_count=3, distribution=previous) as cluster,
        contextlib.ExitStack() as exit_stack,
    ):
        token = cluster.create_teams(TEAMS, "nurse")
        cluster.assign_patients(TEAMS_BY_PATIENT)
        archive_options = cluster.create_archive_options()
        tablets = [Tablet(cluster, kind, previous, exit_stack) for kind in CLIENT_KINDS]
        load = Load(cluster, token, tablets)
        try:
            backup = roll_cluster(cluster, load, previous, archive_options)
        finally:
            load.stop_threads()
        log_message("completed steps:", {step.__name__: count for step, count in load.step_counts.items()})
        load.check_pulls()
        load.check_records(cluster)
        for tablet in tablets:
            tablet.upgrade_library(load)
        assert_true(cluster.wait_until_settled(), "the cluster did not settle at the end")
        assert_equal(backup.poll(), None, f"exit code of the backup ({backup.output_path.read_text()})")
        settings = {"restoreDataId": wait_for_archive(cluster, archive_options)["dataId"]}
    with RestorableCluster(cluster, settings) as restored:
        restored.run_command("restore", *archive_options)
        load.check_records(restored)
        for tablet in tablets:
            assert_equal(restored.get_records(tablet.patient), tablet.records, f"restored records of {tablet.patient}")


run_scenarios({"rolling upgrade": check_upgrade})
