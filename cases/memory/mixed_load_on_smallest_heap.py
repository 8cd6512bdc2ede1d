"""With 384 MiB of heap, a node survives concurrent pushes, pulls and reassignments of 8 patients below 64 MiB."""

import random
import threading
import time

from checks import log_message, run_scenarios
from cluster import Cluster, create_mutation, generate_text

TEAMS = ["north", "south", "east", "west"]
PATIENTS = [f"p{index}" for index in range(8)]
LOAD_SECONDS = 60


def run_load(reassigns_patients):
    """Each patient has at most 100 records of 300 kB. Cluster fails the scenario if the node exits."""
    with Cluster("384m", partition_count=4, node_count=1, replica_count=1) as cluster:
        cluster.create_teams(TEAMS, "nurse")
        cluster.assign_patients({patient: random.sample(TEAMS, 2) for patient in PATIENTS})
        end_time = time.monotonic() + LOAD_SECONDS
        process = cluster.processes[0]

        def is_running():
            return time.monotonic() < end_time and process.poll() is None

        def push_records(token):
            while is_running():
                fields = {"jpeg": generate_text(300_000)}
                mutation = create_mutation(random.choice(PATIENTS), f"r{random.randrange(100)}", fields)
                cluster.push_mutations(token, [mutation], timeout=25)
                time.sleep(random.random() * 0.05)

        def pull_pages(token):
            team, cursor = random.choice(TEAMS), None
            while is_running():
                body = {"cursor": cursor, "maxBytes": random.choice([300_000, 1 << 20, 8 << 20])}
                status, page = cluster.send_request(0, "POST", f"/v1/teams/{team}/pull", body, token, 25)
                cursor = page["cursor"] if status == 200 else cursor
                if status != 200 or not page["hasMore"]:
                    time.sleep(random.random())

        def reassign_patients(token):
            while is_running() and reassigns_patients:
                body = {"teams": random.sample(TEAMS, random.randint(1, 3))}
                cluster.send_request(0, "PUT", f"/v1/admin/patients/{random.choice(PATIENTS)}/teams", body)
                time.sleep(random.random() * 0.3)

        functions = [push_records] * 4 + [pull_pages] * 10 + [reassign_patients] * 2
        threads = [
            threading.Thread(target=function, args=(cluster.sign_token(sub="nurse", device=f"tablet-{index}"),))
            for index, function in enumerate(functions)
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        log = (cluster.get_node_directory(0) / "server.log").read_text()
        log_message(f"{log.count('lacks memory')} memory shortages, exit codes {cluster.get_exit_codes()}")


run_scenarios({"control: no reassignments": lambda: run_load(False), "reassignments": lambda: run_load(True)})
