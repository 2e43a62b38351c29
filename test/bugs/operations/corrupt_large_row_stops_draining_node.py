"""Expected: a follower with one flipped bit in a row of 4 MB is drained, and keeps running.

The row is in the first block of its range, which the removal of the replica reads in the Raft loop. With CONTROL=1 the row has 4 kB.
"""
import os
import time

from cluster import Cluster, IS_CONTROL, is_running, run_case
from corruption import corrupt_large_row
from helpers import find_node, list_ranges, read_restart_log, stop_node, wait_until_replicated

ROW_BYTES = 4_000 if IS_CONTROL else 4_000_000
DRAIN_TIMEOUT_SECONDS = 60


def count_replicas(cluster, node):
    nodes = cluster.call_admin("GET", "/v1/nodes")[1].get("nodes", [])
    return next((listed["replica_count"] for listed in nodes if listed["node_id"] == node["node_id"] and listed["live"]), None)


def check():
    with Cluster("--storage-nodes", "4", "--query-nodes", "1") as cluster:
        wait_until_replicated(cluster)
        time.sleep(5)  # The replicas reach their final nodes.
        cluster.create_database("shop")
        connection, body = cluster.connect("shop"), os.urandom(ROW_BYTES)
        connection.execute("CREATE TABLE photo (id int PRIMARY KEY, body bytea)")
        connection.execute("INSERT INTO photo VALUES (1, %b)", [body])
        time.sleep(2)
        home = list_ranges(cluster, "shop")[0]
        node = find_node(cluster, max(set(home["replica_node_ids"]) - {home["leader_node_id"]}))
        stop_node(cluster, node)
        corrupt_large_row(node, body)
        cluster.restart_node(node)
        time.sleep(2)
        wait_until_replicated(cluster)
        assert cluster.call_admin("POST", f"/v1/nodes/{node['node_id']}/drain")[0] == 202
        start_time = time.monotonic()
        while time.monotonic() - start_time < DRAIN_TIMEOUT_SECONDS and is_running(node["pid"]):
            if count_replicas(cluster, node) == 0 and "removing a replica" in read_restart_log(cluster, node):
                break
            time.sleep(0.5)
        # A blocked loop ends the node after 30 s.
        deadline = time.monotonic() + (0 if IS_CONTROL else 35)
        while time.monotonic() < deadline and is_running(node["pid"]):
            time.sleep(0.5)
        assert connection.execute("SELECT body FROM photo", binary=True).fetchone() == (body,)
        if not is_running(node["pid"]):
            return f"the node exited {time.monotonic() - start_time:.0f} s after its drain began: ...{read_restart_log(cluster, node).splitlines()[-1][-90:]}"
        return None if count_replicas(cluster, node) == 0 else f"the node has {count_replicas(cluster, node)} replicas after its drain's timeout"


run_case(check)
