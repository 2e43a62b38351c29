"""Promise: `node drain` is permanent.

A node is drained while it is down, as docs/operations.md advises for a dead machine, and then starts again with its data
directory. CONTROL=1 drains it while it runs.
"""
import time

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from operator_steps import get_node_report, wait_until_live, wait_until_replicated

OBSERVATION_DURATION = 25


def check():
    with Cluster("--storage-nodes", "4") as cluster:
        wait_until_replicated(cluster, min_range_count=16)
        node = cluster.get_nodes("storage")[3]
        node_id = node["node_id"]
        if not IS_CONTROL:
            cluster.kill_node(node)
        status, body = cluster.call_admin("POST", f"/v1/nodes/{node_id}/drain")
        if status != 202:
            raise RuntimeError(f"draining node {node_id}: {status} {body}")
        wait_until(lambda: (get_node_report(cluster, node_id) or {"replica_count": 0})["replica_count"] == 0, 90, "end of the drain")
        cluster.kill_node(node)
        cluster.restart_node(node)
        wait_until_live(cluster, node)
        deadline = time.monotonic() + OBSERVATION_DURATION
        while time.monotonic() < deadline:
            report = get_node_report(cluster, node_id)
            if report["leader_count"] > 0 and not report["draining"]:
                return f"drained node {node_id} has draining=false, replica_count={report['replica_count']} and leader_count={report['leader_count']}"
            time.sleep(0.5)


run_case(check)
