"""`backup run` must use the other replicas while one of three nodes has an expired certificate, as it does if that node is down.

The certificate of one running node expires. Its open connections to its peers continue, so it keeps its leaders, and the
export names it first. The command's --url lists only the two other nodes. The case needs the openssl command.
"""

import functools
import os
import subprocess
import time

from checks import assert_true, log_message, run_scenarios
from cluster import CASE_DIRECTORY, DISTRIBUTION, HOST, create_mutation
from tls_cluster import AUTHORITY_FILE, TLS_DIRECTORY, TlsCluster

NODE = 2
OTHER_NODES = [0, 1]
OPENSSL_CONFIG = f"""
[ca]
default_ca = authority
[authority]
database = index.txt
new_certs_dir = .
rand_serial = yes
default_md = sha256
policy = policy
unique_subject = no
x509_extensions = extensions
[policy]
commonName = supplied
[extensions]
subjectAltName = IP:{HOST}
extendedKeyUsage = serverAuth,clientAuth
"""


def run_command(*arguments, **variables):
    return subprocess.run(
        [DISTRIBUTION / "bin/epochsync", *map(str, arguments)],
        cwd=CASE_DIRECTORY,
        capture_output=True,
        text=True,
        timeout=180,
        env=os.environ | {"EPOCHSYNC_JAVA_OPTS": "-Xmx256m"} | variables,
    )


def renew_certificate(validity_seconds):
    """Gives NODE a certificate for its present key that expires after validity_seconds."""
    end_date = time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() + validity_seconds))
    (TLS_DIRECTORY / "openssl.cnf").write_text(OPENSSL_CONFIG)
    (TLS_DIRECTORY / "index.txt").touch()
    for arguments in (
        f"req -new -key node{NODE}-key.pem -subj /CN=node{NODE} -out node.csr",
        "ca -batch -notext -config openssl.cnf -cert authority.pem -keyfile authority-key.pem"
        f" -in node.csr -enddate {end_date} -out renewed.pem",
    ):
        subprocess.run(["openssl", *arguments.split()], cwd=TLS_DIRECTORY, check=True, capture_output=True)
    os.replace(TLS_DIRECTORY / "renewed.pem", TLS_DIRECTORY / f"node{NODE}.pem")


def check_backup(target, validity_seconds=None):
    """Renews the certificate of NODE, or kills that node if validity_seconds is None, and takes a backup 10 s later."""
    if validity_seconds is None:
        cluster.stop_nodes(NODE)
    else:
        renew_certificate(validity_seconds)
    time.sleep(10)
    results = cluster.push_until_final(token, [create_mutation("p1", target, {"note": "text"})], nodes=OTHER_NODES)
    log_message(f"{target}: a push is {results[0]['status']}")
    result = run_command(
        *("backup", "run", target, "--once", "--key-file", "backup.key", "--authority-file", AUTHORITY_FILE),
        EPOCHSYNC_URL=",".join(map(cluster.get_url, OTHER_NODES)),
        EPOCHSYNC_TOKEN=cluster.admin_token,
    )
    last_line = result.stderr.strip().rpartition("\n")[2]
    assert_true(result.returncode == 0, f"backup run exited with {result.returncode}: {last_line}")


run_command(
    "certificates", "--output-dir", TLS_DIRECTORY, *(f"node{node},{HOST}" for node in range(3))
).check_returncode()
run_command("backup", "key", "backup.key").check_returncode()
with TlsCluster(partition_count=8, heap="400m") as cluster:
    token = cluster.create_teams(["north"], "nurse")
    cluster.assign_patients({"p1": ["north"]})
    run_scenarios(
        {
            "control: the certificate is valid": functools.partial(check_backup, "valid", 86_400),
            "the certificate has expired": functools.partial(check_backup, "expired", 6),
            "control: the node is down": functools.partial(check_backup, "down"),
        }
    )
