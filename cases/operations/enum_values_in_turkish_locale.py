"""A node whose JVM has a Turkish locale must return the documented enumerated values, such as the mode `active`.

The options -Duser.language and -Duser.country select the same locale as LANG=tr_TR.UTF-8, which need not be installed.
"""

import json
import os
import re

from checks import assert_equal, log_message, run_scenarios
from cluster import Cluster, create_mutation


def read_documents(cluster):
    """Returns the responses of calls that contain enumerated values, by the name of the call."""
    token = cluster.create_teams(["north"], "nurse")
    cursors = [stream["cursor"] for stream in cluster.call_admin("POST", "export")["streams"]]
    cluster.assign_patients({"p1": ["north"], "p2": ["north"]})
    cluster.push_until_final(token, [create_mutation("p1", "order", {"dose": 1})])
    cluster.push_until_final(cluster.admin_token, [create_mutation("p1", "order", {"dose": 2}, op="update")])
    held_write = create_mutation("p1", "order", {"dose": 3}, op="update", baseVersion=1)
    held_path = f"patients/p1/held/{held_write['key']}"
    documents = {"push": cluster.push_until_final(token, [held_write])}
    documents["tablet's held listing"] = cluster.send_with_retry("GET", "/v1/patients/p1/held", token=token)[1]
    documents["held listing"] = cluster.call_admin("GET", "held")
    documents["review"] = cluster.call_admin("GET", held_path)
    documents["discard"] = cluster.call_admin("POST", held_path + "/discard")
    documents["discarded listing"] = cluster.call_admin("GET", "held?status=discarded")
    purge_id = cluster.call_admin("POST", "purges", {"scope": "patient", "patient": "p2"})["purge"]
    documents["purge status"] = cluster.call_admin("GET", f"purges/{purge_id}")
    documents["audit"] = cluster.call_admin("GET", "audit")
    documents["cluster status"] = cluster.call_admin("GET", "cluster")
    documents["export"] = []
    for cursor in cursors:
        page = {"cursor": cursor, "heartbeat": None}
        while page["heartbeat"] is None:
            page = cluster.call_admin("POST", "export/pages", {"cursor": page["cursor"]})
            documents["export"] += page["events"]
    return documents


def check_values(language, country):
    os.environ["JAVA_TOOL_OPTIONS"] = f"-Duser.language={language} -Duser.country={country}"
    with Cluster("400m", partition_count=4, node_count=1, replica_count=1) as cluster:
        wrong_values = {}
        for name, document in read_documents(cluster).items():
            strings = re.findall(r'"([^"]*)"', json.dumps(document, ensure_ascii=False))
            if values := sorted({text for text in strings if not text.isascii()}):
                wrong_values[name] = values
                log_message(name, values)
        assert_equal(wrong_values, {}, "values that are not ASCII")


run_scenarios({"tr_TR": lambda: check_values("tr", "TR"), "control, en_US": lambda: check_values("en", "US")})
