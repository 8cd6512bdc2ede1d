"""After SIGTERM has ended `export --follow`, its file can be moved away, and the next run repeats no line."""

import contextlib
import json
import signal

from case_support import start_command
from checks import assert_equal, assert_true, run_scenarios, wait_until
from cluster import Cluster, create_mutation

RUN_COUNT = 3


def write_and_wait(export, path, record):
    """Returns the key of a new write, once path has it."""
    mutation = create_mutation("p1", record, {"note": "text"})
    cluster.push_until_final(token, [mutation])
    if not wait_until(lambda: mutation["key"] in path.read_text(), 60, 0.005):
        raise RuntimeError(f"the export lacks a write after 60 s: {export.output_path.read_text()}")
    return mutation["key"]


def check_rotation():
    path = cluster.directory / "changes.jsonl"
    start_command(cluster, "export", path).wait(120)
    written_keys, lines = [], []
    for run in range(RUN_COUNT):
        path.write_text("")
        export = start_command(cluster, "export", path, "--follow")
        written_keys += [write_and_wait(export, path, f"visit-{run}-{index}") for index in range(3)]
        export.terminate()
        export.wait(60)
        lines += path.read_text().splitlines()
    exported_keys = [event["key"] for event in map(json.loads, lines) if event["type"] == "change"]
    assert_equal([written_keys.index(key) for key in exported_keys], list(range(len(written_keys))), "the changes")


def check_failed_checkpoint():
    """The paused node sends no page, so the checkpoint that fails is that of the signal."""
    path, checkpoint_path = cluster.directory / "failed.jsonl", cluster.directory / "failed.jsonl.checkpoint"
    start_command(cluster, "export", path).wait(120)
    export = start_command(cluster, "export", path, "--follow")
    write_and_wait(export, path, "last-visit")
    cluster.signal_node(0, signal.SIGSTOP)
    temporary_path = checkpoint_path.with_name(checkpoint_path.name + ".tmp")
    while not temporary_path.is_dir():
        with contextlib.suppress(FileExistsError):
            temporary_path.mkdir()
    export.terminate()
    export.wait(60)
    cluster.signal_node(0, signal.SIGCONT)
    assert_true(temporary_path.name in export.output_path.read_text(), "the command has printed no failure")
    assert_equal(path.stat().st_size, json.loads(checkpoint_path.read_text())["outputBytes"], "the size of the file")


with Cluster("400m", partition_count=2, node_count=1, replica_count=1) as cluster:
    token = cluster.create_teams(["north"], "nurse")
    cluster.assign_patients({"p1": ["north"]})
    run_scenarios(
        {"the file is emptied between runs": check_rotation, "the last checkpoint fails": check_failed_checkpoint}
    )
