"""Promise: after `range recover`, placement adds new replicas, and the ranges that were recovered from an old disk move to other nodes.

Two nodes return from volume snapshots. `range recover` rebuilds every range on the first. The second runs without --accept-old-disk, so it
never serves, but it accepts offers of replicas. Those additions do not end, and ranges keep one replica although three empty nodes join.
CONTROL=1 leaves the second node stopped.
"""
import os
import shutil
import signal
import time

from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case, wait_until
from helpers import list_ranges, replace_flag
from old_disk_steps import create_table, restore_disk
from operator_steps import recover_unavailable_ranges

REPAIR_TIMEOUT = 25


def start_empty_node(cluster, command, index):
    for flag, value in {
        "--data-dir": os.path.join(cluster.directory, f"added-{index}"), "--failure-domain": f"added-{index}",
        "--listen": f"127.0.0.1:{BASE_PORT + 100 + 2 * index}", "--metrics-listen": f"127.0.0.1:{BASE_PORT + 101 + 2 * index}",
    }.items():
        command = replace_flag(command, flag, value)
    cluster.info["nodes"].append({"role": "storage", "name": f"added-{index}", "command": command})
    cluster.restart_node(cluster.info["nodes"][-1])


def check():
    with Cluster("--query-nodes", "1") as cluster:
        connection = create_table(cluster)
        nodes = cluster.get_nodes("storage")
        time.sleep(2)
        for node in nodes:
            cluster.signal_node(node, signal.SIGSTOP)
        time.sleep(0.1)
        for node in nodes:
            shutil.copytree(node["data_dir"], node["data_dir"] + ".copy")
        for node in nodes:
            cluster.signal_node(node, signal.SIGCONT)
        connection.execute("INSERT INTO item VALUES (1)")
        time.sleep(4)
        for node in nodes:
            cluster.kill_node(node)
        survivor, withheld, _ = nodes
        for node in (survivor, withheld):
            restore_disk(node, node["data_dir"] + ".copy")
        cluster.restart_node(survivor, [*survivor["command"], "--accept-old-disk"])
        time.sleep(6)
        recover_unavailable_ranges(cluster)
        if not IS_CONTROL:
            cluster.restart_node(withheld)
        time.sleep(8)
        for index in range(3):
            start_empty_node(cluster, nodes[0]["command"], index)

        def list_unreplicated_ranges():
            return {listed["range_id"]: listed["replica_node_ids"] for listed in list_ranges(cluster) if len(listed["replica_node_ids"]) < 3}

        try:
            wait_until(lambda: not list_unreplicated_ranges(), REPAIR_TIMEOUT)
        except TimeoutError:
            return f"{REPAIR_TIMEOUT} s after three empty nodes joined, these ranges have the replicas {list_unreplicated_ranges()}"


run_case(check)
