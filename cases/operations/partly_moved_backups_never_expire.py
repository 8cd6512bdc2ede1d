"""R5, docs/operations/recovery.md: a backup that a report omits counts only until its reported expiry, also after a move without .target."""

import shutil
import time

from case_support import create_key_options, purge_patient, run_command
from checks import assert_equal, run_scenarios
from cluster import Cluster

RETENTION_SECONDS = 85


def check_expiry(keeps_target_id):
    with Cluster("400m", partition_count=2, node_count=1, replica_count=1) as cluster:
        cluster.create_teams(["north"], "nurse")
        cluster.assign_patients({"p1": ["north"]})
        target = cluster.directory / "backups"
        arguments = ["backup", "run", target, *create_key_options(cluster), "--once", "--retention"]
        run_command(cluster, *arguments, f"{RETENTION_SECONDS}s")
        expiry_time = time.monotonic() + RETENTION_SECONDS
        purge = purge_patient(cluster, "p1")
        run_command(cluster, *arguments, "30s")

        # The operator moves only the newest backup to a new volume at the same path.
        shutil.rmtree(min(target.glob("[0-9]*")))
        if not keeps_target_id:
            shutil.rmtree(target / ".target", ignore_errors=True)
        run_command(cluster, *arguments, "30s")
        time.sleep(expiry_time + 1 - time.monotonic())
        run_command(cluster, *arguments, "30s")

        assert_equal(len(list(target.glob("[0-9]*"))), 1, "count of backups")
        assert_equal(cluster.call_admin("GET", f"purges/{purge}")["backupsExpireAt"], None, "backupsExpireAt")


run_scenarios({"without .target": lambda: check_expiry(False), "control: with .target": lambda: check_expiry(True)})
