"""A purge that is repeated after a restore lists each known store that still has the purged patient."""

from checks import assert_equal, log_message, run_scenarios, wait_until
from device import Device
from restorable_cluster import RestorableCluster

PURGE_REQUEST = {"scope": "patient", "patient": "admitted", "reference": "case-17"}


def admit_patient(device):
    device.write_fields("admitted", "create", "intake", {"note": "Lives alone."}, newPatientTeam="north")
    device.call_method("sync", 30_000)


def list_pending_users(cluster, purge):
    return sorted({device["user"] for device in cluster.call_admin("GET", f"purges/{purge}")["pendingDevices"]})


def check_pending_devices(is_admitted_after_backup):
    with Device("java") as device:
        with RestorableCluster() as first:
            token = first.create_teams(["north"], "nurse")
            device.open_store(first, token, f"store-{is_admitted_after_backup}")
            device.call_method("sync", 30_000)
            if not is_admitted_after_backup:
                admit_patient(device)
            archive_options = first.create_archive_options()
            settings = first.take_backup(archive_options)
            if is_admitted_after_backup:
                admit_patient(device)
            # The device does not sync again.
            purge = first.call_admin("POST", "purges", PURGE_REQUEST)["purge"]
            assert_equal(list_pending_users(first, purge), ["nurse"], "pendingDevices before the restore")
        with RestorableCluster(first, settings) as second:
            second.run_command("restore", *archive_options)
            known_users = [entry["user"] for entry in second.call_admin("GET", "teams/north/devices")["devices"]]
            assert_equal(known_users, ["nurse"], "users of the restored stores")
            purge = second.call_admin("POST", "purges", PURGE_REQUEST)["purge"]
            second.call_admin("POST", "cluster/open")
            second.call_admin("POST", "erasure-sweeps")
            wait_until(lambda: second.call_admin("GET", f"purges/{purge}")["status"] == "erased", 60, 0.5)
            log_message("status:", second.call_admin("GET", f"purges/{purge}")["status"])
            assert_equal(device.call_method("listPatients"), ["admitted"], "patients on the device")
            assert_equal(list_pending_users(second, purge), ["nurse"], "pendingDevices after the restore")


run_scenarios(
    {
        "control: admitted before the backup": lambda: check_pending_devices(False),
        "admitted after the backup": lambda: check_pending_devices(True),
    }
)
