"""A group of held writes within the limits of a patient can be reviewed and released with the smallest heap."""

import functools

from checks import assert_equal, assert_true, run_scenarios
from cluster import Cluster, create_mutation, generate_text

HELD_PATH = "patients/p1/held/"


def push_write(cluster, token, values_by_record, expected_status, **members):
    write = create_mutation("p1", "", None, **members)
    write["operations"] = [
        {"op": "create", "record": record, "set": {"text": value}} for record, value in values_by_record.items()
    ]
    assert_equal(cluster.push_until_final(token, [write])[0]["status"], expected_status, "the status of a write")
    return write["key"]


def check_release(write_count, value_bytes, has_records):
    with Cluster(heap="384m", partition_count=2, node_count=1, replica_count=1) as cluster:
        token = cluster.create_teams(["north", "south", "east"], "nurse")
        cluster.assign_patients({"p1": ["north", "south", "east"]})
        cluster.call_admin("POST", "export")
        current, result, keys = {}, {}, []
        for index in range(write_count if has_records else 0):
            values = {f"r{index}": generate_text(value_bytes)}
            push_write(cluster, token, values, "applied")
            current |= values
        base_version = write_count if has_records else 0
        for index in range(write_count):
            values = {f"r{index}": generate_text(value_bytes)}
            after = [{"key": key} for key in keys[-1:]]
            members = {"baseVersion": base_version, "after": after, "needsReview": True}
            keys.append(push_write(cluster, token, values, "held", **members))
            result |= values

        review = cluster.call_admin("GET", HELD_PATH + keys[0], timeout=120)
        cluster.call_admin("POST", HELD_PATH + "release", {"keys": keys}, timeout=120)

        assert_equal([step["key"] for step in review["group"]], keys, "the reviewed group")
        for name, expected in (("current", current), ("result", result)):
            shown = {entry["record"]: entry[name]["text"] for entry in review["records"] if entry[name]}
            assert_true(shown == expected, f"the review shows other values as {name}")
        records = cluster.get_records("p1")
        assert_true({record: fields["text"] for record, fields in records.items()} == result, "the released values")


run_scenarios(
    {
        "62 MB": functools.partial(check_release, 62, 1_000_000, False),
        # With the smallest heap, each of these values takes a whole region of the collector, twice its size.
        "61 MB that replace 61 MB": functools.partial(check_release, 116, 530_000, True),
    }
)
