"""`backup run` and `export --follow` continue after the cluster's authority is replaced as docs/operations/security.md describes.

They use the node's authority file. A restart of the node ends their open connections.
"""

import shutil
import subprocess
import time

from case_support import create_key_options, start_command, wait_for_output
from checks import assert_true, run_scenarios, wait_until
from cluster import CASE_DIRECTORY, DISTRIBUTION, HOST
from tls_cluster import AUTHORITY_FILE, TLS_DIRECTORY, TlsCluster


def create_certificates(directory):
    command = [DISTRIBUTION / "bin/epochsync", "certificates", "--output-dir", directory, f"node0,{HOST}"]
    subprocess.run(command, check=True, capture_output=True)


def replace_authority():
    new_directory = CASE_DIRECTORY / "new-tls"
    create_certificates(new_directory)
    AUTHORITY_FILE.write_text(AUTHORITY_FILE.read_text() + (new_directory / "authority.pem").read_text())
    for name in ("node0.pem", "node0-key.pem", "authority.pem"):
        shutil.copy(new_directory / name, TLS_DIRECTORY)


def check_commands(patient, replaces_authority):
    if replaces_authority:
        replace_authority()
    cluster.stop_nodes(0)
    cluster.start_node(0)
    assert_true(cluster.wait_until_settled(), "the node did not restart")
    cluster.assign_patients({patient: ["north"]})
    wait_until(lambda: export.poll() is not None or patient in export_path.read_text(), 60)
    time.sleep(3)  # Exceeds the longest delay between two attempts.
    for process in (backup, export):
        assert_true(process.poll() is None, f"a command exited: {process.output_path.read_text()[-400:]}")
    assert_true(patient in export_path.read_text(), f"the export lacks {patient}")


def check_host_name():
    url = cluster.get_url(0).replace(HOST, "localhost")
    process = start_command(cluster, "admin", "status", "--authority-file", AUTHORITY_FILE, urls=[url])
    assert_true(process.wait(60) == 1, "the certificate of another host name was accepted")
    wait_for_output(process, "is not trusted")


create_certificates(TLS_DIRECTORY)
with TlsCluster("400m", partition_count=2, node_count=1, replica_count=1) as cluster:
    cluster.create_teams(["north"], "nurse")
    cluster.assign_patients({"first-patient": ["north"]})
    export_path = cluster.directory / "changes.jsonl"
    options = ["--authority-file", AUTHORITY_FILE]
    export = start_command(cluster, "export", export_path, "--follow", *options)
    backup = start_command(cluster, "backup", "run", "backups", *create_key_options(cluster), *options)
    wait_for_output(backup, "is complete")
    if not wait_until(lambda: export_path.exists() and "first-patient" in export_path.read_text(), 60):
        raise RuntimeError(f"the export did not start: {export.output_path.read_text()}")
    run_scenarios(
        {
            "control: the node restarts": lambda: check_commands("second-patient", False),
            "the authority is replaced": lambda: check_commands("third-patient", True),
            "control: the host name is checked": check_host_name,
        }
    )
