"""A backup that `backup verify` accepts can be restored, also if its patients have many teams."""

import uuid

from checks import assert_equal, run_scenarios
from cluster import create_mutation
from restorable_cluster import RestorableCluster

PATIENT_COUNT = 300
TEAM_COUNT = 64


def check_restore(teams):
    with RestorableCluster(heap="1g") as first:
        token = first.create_teams(teams, "nurse")
        for start in range(0, PATIENT_COUNT, 20):
            first.assign_patients({f"p{index}": teams for index in range(start, start + 20)})
        first.push_until_final(token, [create_mutation("p0", "visit", {"note": "Dressing changed."})])
        archive_options = first.create_archive_options()
        settings = first.take_backup(archive_options)
        first.run_command("backup", "verify", *archive_options, heap="1g")
    with RestorableCluster(first, settings, heap="1g") as second:
        second.run_command("restore", *archive_options, heap="1g")
        assert_equal(second.get_records("p0"), {"visit": {"note": "Dressing changed."}}, "records of patient p0")


run_scenarios(
    {
        "control: short team IDs": lambda: check_restore([f"team-{index}" for index in range(TEAM_COUNT)]),
        "UUIDs as team IDs": lambda: check_restore([str(uuid.uuid4()) for _ in range(TEAM_COUNT)]),
    }
)
