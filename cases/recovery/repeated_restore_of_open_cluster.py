"""`epochsync restore` does not report a closed cluster if the cluster is open."""

from checks import assert_equal, run_scenarios
from restorable_cluster import RestorableCluster


def check_repeat():
    with RestorableCluster(heap="400m") as cluster:
        cluster.create_teams(["north"], "nurse")
        archive_options = cluster.create_archive_options()
        settings = cluster.take_backup(archive_options)

    with RestorableCluster(cluster, settings, heap="400m") as restored_cluster:
        for _ in range(2):
            restored_cluster.run_command("restore", *archive_options)
        restored_cluster.run_command("admin", "restore", "open")
        process = restored_cluster.start_command("restore", *archive_options)
        output = process.communicate(timeout=240)[0]
        assert_equal(
            (process.returncode, "has been opened" in output), (1, True), f"exit code and message of {output!r}"
        )


run_scenarios({"the cluster is open": check_repeat})
