"""`epochsync restore` restores a small patient whose archived changes exceed its heap."""

import json
import time

from case_support import create_key_options, create_patients, run_command, start_command, wait_for_output
from checks import assert_equal, log_message, run_scenarios
from cluster import create_mutation
from restorable_cluster import RestorableCluster

WRITE_COUNT = 1200
VALUE_LENGTH = 500_000
# The default heap of the command on a machine with 2 GiB.
RESTORE_HEAP = "512m"


def create_large_mutation(index):
    """Replaces a large field, and adds a small record that stays."""
    chart = create_mutation("t0", "chart", {"text": str(index).ljust(VALUE_LENGTH, "x")})
    note = create_mutation("t0", f"note-{index}", {"pulse": 60})
    return chart | {"operations": chart["operations"] + note["operations"]}


def check_restore():
    with RestorableCluster(heap="1g") as cluster:
        _, token = create_patients(cluster, 1)
        archive_options = [cluster.directory / "backups", *create_key_options(cluster)]
        backup = start_command(cluster, "backup", "run", *archive_options)
        wait_for_output(backup, "is complete")
        for start in range(0, WRITE_COUNT, 10):
            mutations = [create_large_mutation(index) for index in range(start, start + 10)]
            statuses = {result["status"] for result in cluster.push_until_final(token, mutations)}
            assert_equal(statuses, {"applied"}, "results of the push")
        expected_records = cluster.get_records("t0")
        time.sleep(8)
    entry = json.loads(run_command(cluster, "backup", "verify", *archive_options, "--json"))["backups"][-1]
    log_message(entry)
    with RestorableCluster(cluster, {"restoreDataId": entry["dataId"]}, heap="1g") as restored:
        restored.run_command("restore", *archive_options, heap=RESTORE_HEAP)
        assert_equal(restored.get_records("t0"), expected_records, "restored records")


run_scenarios({"one patient": check_restore})
