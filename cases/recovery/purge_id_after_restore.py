"""After a restore into another number of partitions, the repeat of an archived purge has its original result."""

import functools
import json

from case_support import create_key_options, create_patients, run_command, write_markers
from checks import assert_equal, run_scenarios
from restorable_cluster import RestorableCluster


def purge_records(cluster, patients):
    """Returns the purge ID of each patient, or the error code."""
    requests = [{"scope": "records", "patient": p, "records": ["visit"], "reference": "case-17"} for p in patients]
    responses = [cluster.send_with_retry("POST", "/v1/admin/purges", request)[1] for request in requests]
    return [response.get("purge") or response["code"] for response in responses]


def repeat_purges(partition_count):
    with RestorableCluster(heap="400m") as old:
        patients, token = create_patients(old, 8)
        write_markers(old, token, patients)
        purge_ids = purge_records(old, patients)
        for patient in patients[4:]:
            old.call_admin("PUT", f"patients/{patient}/legal-hold")
        assert_equal(purge_records(old, patients), purge_ids, "results of the repeats before the restore")
        archive = [old.directory / "backups", *create_key_options(old)]
        run_command(old, "backup", "run", *archive, "--once")
        data_id = json.loads(run_command(old, "backup", "list", "--json", *archive))["backups"][0]["dataId"]
    with RestorableCluster(settings={"restoreDataId": data_id}, partition_count=partition_count, heap="400m") as new:
        run_command(new, "restore", *archive)
        results = purge_records(new, patients)
        assert_equal(results, purge_ids, "results of the repeats after the restore")
        assert_equal(new.call_admin("GET", "purges")["total"], len(purge_ids), "the number of purges")


run_scenarios(
    {
        "control: 4 partitions are restored into 4": functools.partial(repeat_purges, 4),
        "4 partitions are restored into 7": functools.partial(repeat_purges, 7),
    }
)
