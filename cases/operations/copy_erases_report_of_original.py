"""BackupsExpireAt is not null while the original of a copied target still has a backup with the purged patient.

Each `backup run` has its own working directory, so /proc/self/cwd/backups is one path with two contents, as on two machines.
"""

import contextlib
import shutil
import time

from case_support import create_key_options, purge_patient, run_command
from checks import assert_true, run_scenarios
from cluster import Cluster

TARGET = "/proc/self/cwd/backups"
CLOCK_SKEW_SECONDS = 60


def check_expiry(keeps_target_id):
    with Cluster("400m", partition_count=2, node_count=1, replica_count=1) as cluster:
        cluster.create_teams(["north"], "nurse")
        cluster.assign_patients({"p1": ["north"]})
        arguments = ["backup", "run", TARGET, *create_key_options(cluster), "--retention", "30s", "--once"]
        first_machine, second_machine = cluster.directory / "first", cluster.directory / "second"
        first_machine.mkdir()
        second_machine.mkdir()
        with contextlib.chdir(first_machine):
            run_command(cluster, *arguments)
        shutil.copytree(first_machine / "backups", second_machine / "backups")
        if not keeps_target_id:
            (second_machine / "backups/.target/id").unlink()
        purge = purge_patient(cluster, "p1")
        time.sleep(CLOCK_SKEW_SECONDS + 2)
        with contextlib.chdir(second_machine):
            run_command(cluster, *arguments)

        backups = [path.name for path in (first_machine / "backups").glob("[0-9]*")]
        expiry = cluster.call_admin("GET", f"purges/{purge}")["backupsExpireAt"]
        assert_true(expiry is not None, f"backupsExpireAt is null, but the first machine has p1 in {backups}")


run_scenarios(
    {
        "the second target is a copy without the ID": lambda: check_expiry(False),
        "the second target is a copy with the ID": lambda: check_expiry(True),
    }
)
