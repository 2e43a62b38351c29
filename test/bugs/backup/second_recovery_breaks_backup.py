"""Promise (docs/operations.md): after `range recover`, each database gets a new base image, and the backup has its later commits.

Node C stops. The ranges are recovered from B, B is lost too, and they are recovered from the older replicas of C. `backup restore` must then
return the rows of the live cluster. CONTROL=1 leaves out the first recovery and its commits.
The query nodes restart in between, which clears the routes of the first recovery. RESTART_QUERY_NODES=0 leaves that out.
"""
import os
import tempfile
import time

from backup_helpers import run_restore
from cluster import Cluster, IS_CONTROL, run_case
from operator_steps import recover_unavailable_ranges, wait_until_replicated

NAMES = [f"d{index}" for index in range(10)]
RESTARTS_QUERY_NODES = os.environ.get("RESTART_QUERY_NODES") != "0"


def read_rows(cluster):
    return {name: [row[0] for row in cluster.connect(name, 1).execute("SELECT id FROM item ORDER BY id")] for name in NAMES}


def check():
    with tempfile.TemporaryDirectory() as store:
        with Cluster("--node-cpus", "1", "--ranges-per-node=-1", "--backup-url", store) as cluster:
            wait_until_replicated(cluster)
            node_a, node_b, node_c = cluster.get_nodes("storage")
            for name in NAMES:
                cluster.create_database(name)
                cluster.connect(name).execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
            time.sleep(3)
            cluster.kill_node(node_c)
            for name in NAMES[:4]:
                cluster.call_admin("POST", f"/v1/databases/{name}/isolate")
            cluster.kill_node(node_a)
            time.sleep(2)
            if not IS_CONTROL:
                recover_unavailable_ranges(cluster)
                for name in NAMES:
                    cluster.connect(name).execute("INSERT INTO item VALUES (2)")
                time.sleep(10)
            cluster.kill_node(node_b)
            for node in cluster.get_nodes("query") if RESTARTS_QUERY_NODES else []:
                cluster.kill_node(node)
                cluster.restart_node(node)
            cluster.restart_node(node_c)
            time.sleep(6)
            recover_unavailable_ranges(cluster)
            for name in NAMES:
                cluster.connect(name, 1).execute("INSERT INTO item VALUES (3)")
            time.sleep(20)
            expected = read_rows(cluster)
            print("live", expected, flush=True)
        with Cluster("--node-cpus", "1") as cluster:
            result = run_restore(cluster, store, "--target-backup-url", cluster.directory + "/backup")
            print("restore", result, flush=True)
            if (restored := read_rows(cluster)) != expected:
                return f"backup restore exited with {result[0]} and returned {restored}, expected {expected}"


run_case(check)
