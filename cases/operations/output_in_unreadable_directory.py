"""The export, a backup key and a new backup target can be written to a directory without read permission.

The commands run in a user namespace without an ID mapping, where even root is subject to the permission bits.
"""

import os
import subprocess

from checks import assert_true, run_scenarios
from cluster import DISTRIBUTION, Cluster


def run_unprivileged(*arguments):
    variables = {
        "EPOCHSYNC_JAVA_OPTS": f"-Xmx256m -Djava.io.tmpdir={cluster.directory}",
        "EPOCHSYNC_TOKEN": cluster.admin_token,
        "EPOCHSYNC_URL": cluster.get_url(0),
    }
    command = ["unshare", "--user", DISTRIBUTION / "bin/epochsync", *arguments]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120, env=os.environ | variables)
    assert_true(result.returncode == 0, f"{arguments[0]} exited with {result.returncode}: {result.stderr.strip()}")


def check_commands(mode):
    directory = cluster.directory / f"output-{mode:o}"
    directory.mkdir(mode)
    try:
        run_unprivileged("export", directory / "changes.jsonl")
        assert_true('"p1"' in (directory / "changes.jsonl").read_text(), "the export lacks p1")
        run_unprivileged("backup", "key", directory / "key")
        run_unprivileged("backup", "run", directory / "backups", "--key-file", directory / "key", "--once")
    finally:
        directory.chmod(0o700)


with Cluster("400m", partition_count=2, node_count=1, replica_count=1) as cluster:
    cluster.create_teams(["north"], "nurse")
    cluster.assign_patients({"p1": ["north"]})
    run_scenarios({"mode 300": lambda: check_commands(0o300), "control: mode 700": lambda: check_commands(0o700)})
