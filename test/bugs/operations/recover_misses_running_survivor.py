"""Promise: `range recover` gives 409 only if a majority answers or no replica does.

A node is added while the later survivor is stopped. The two other nodes are then lost, and the survivor starts again. It is in
every node's --join, but gossip does not connect it to the added node, so the recovery finds no replica. CONTROL=1 adds the node
before the survivor stops.
"""
import time

from cluster import Cluster, IS_CONTROL, run_case
from operator_steps import replace_flag, stop_node, wait_until_replicated

RECOVERY_TIMEOUT = 20
SYSTEM_RANGE_ID = 1


def add_storage_node(cluster):
    command, port = cluster.get_nodes("storage")[0]["command"], cluster.base_port + 50
    for flag, value in (("--data-dir", f"{cluster.directory}/added"), ("--failure-domain", "added"),
                        ("--listen", f"127.0.0.1:{port + 2}"), ("--metrics-listen", f"127.0.0.1:{port + 3}")):
        command = replace_flag(command, flag, value)
    node = {"role": "storage", "command": command, "pid": 0}
    cluster.info["nodes"].append(node)
    cluster.restart_node(node)
    time.sleep(2)


def check():
    with Cluster("--ranges-per-node=-1") as cluster:
        wait_until_replicated(cluster)
        *lost_nodes, survivor = cluster.get_nodes("storage")
        time.sleep(2)
        if IS_CONTROL:
            add_storage_node(cluster)
        stop_node(cluster, survivor)
        if not IS_CONTROL:
            add_storage_node(cluster)
        for node in lost_nodes:
            cluster.kill_node(node)
        cluster.restart_node(survivor)
        time.sleep(3)
        deadline = time.monotonic() + RECOVERY_TIMEOUT
        while time.monotonic() < deadline:
            status, body = cluster.call_admin("POST", f"/v1/ranges/{SYSTEM_RANGE_ID}/recover", {"accept_data_loss": True})
            if status == 200 or "majority" in body["detail"]:
                return None
            time.sleep(1)
        return f"node {survivor['node_id']} runs with a replica, but for {RECOVERY_TIMEOUT} s the recovery got {status}: {body['detail']}"


run_case(check)
