"""`node drain` of a dead node succeeds although the other storage nodes have restarted since its death, and so lack it in their gossip.

docs/upgrades.md prescribes this drain after a rolling restart, for a node that blocks the finalization. CONTROL=1 restarts no node.
"""
import subprocess
import time

from cluster import BALTRADB, Cluster, IS_CONTROL, run_case
from helpers import list_ranges, stop_node, wait_until_replicated
from operator_steps import wait_until_live


def check():
    with Cluster("--storage-nodes", "4", "--query-nodes", "1") as cluster:
        wait_until_replicated(cluster)
        dead_node, *live_nodes = cluster.get_nodes("storage")
        cluster.kill_node(dead_node)
        time.sleep(12)
        for node in [] if IS_CONTROL else live_nodes:
            stop_node(cluster, node)
            cluster.restart_node(node)
            wait_until_live(cluster, node)
        command = [BALTRADB, "node", "drain", str(dead_node["node_id"]), "--data-dir", cluster.directory]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120)
        replica_count = sum(dead_node["node_id"] in listed["replica_node_ids"] for listed in list_ranges(cluster))
        if result.returncode != 0:
            return f"`node drain` exited with {result.returncode}, and the node has {replica_count} replicas: {result.stderr.splitlines()[-1]}"
    return None


run_case(check)
