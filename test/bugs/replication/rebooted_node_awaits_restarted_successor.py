"""A rebooted node does not wait for a replaced peer, even if the successor has restarted.

docs/replication.md, Old disks: the wait after a reboot omits "a peer at whose address a new node has joined the cluster".

One of five storage nodes is stopped. A peer's disk is replaced, and the new node joins at that address and restarts once. The stopped node then returns
with its current volume, remounted as after a reboot, and the database must be available. CONTROL=1 omits the successor's restart.
"""
import os
import shutil
import time

from cluster import IS_CONTROL, Cluster, run_case, wait_until
from helpers import list_ranges, read_restart_log, stop_node
from loop_disks import create_cluster_directory, enter_mount_namespace
from old_disk_steps import create_table, list_ids
from restored_volume_steps import DISK_MIB, get_image_path, run_command


def count_live_storage_nodes(cluster):
    return sum(node["role"] == "storage" and node["live"] for node in cluster.call_admin("GET", "/v1/nodes")[1]["nodes"])


def check():
    with create_cluster_directory(DISK_MIB, 5) as directory, Cluster("--storage-nodes", "5", "--query-nodes", "1", directory=directory) as cluster:
        create_table(cluster).execute("INSERT INTO item VALUES (1)")
        wait_until(lambda: len(list_ranges(cluster)[0]["replica_node_ids"]) == 5, 60, "five replicas of the system range")
        time.sleep(10)
        nodes = {node["node_id"]: node for node in cluster.get_nodes("storage")}
        _, rebooted_node, replaced_node = (nodes[node_id] for node_id in sorted(list_ranges(cluster, "shop")[0]["replica_node_ids"]))
        stop_node(cluster, rebooted_node)
        cluster.kill_node(replaced_node)
        for entry in os.scandir(replaced_node["data_dir"]):
            (shutil.rmtree if entry.is_dir() else os.remove)(entry.path)
        cluster.restart_node(replaced_node)
        wait_until(lambda: count_live_storage_nodes(cluster) == 4, 60, "the successor's join")
        if not IS_CONTROL:
            stop_node(cluster, replaced_node)
            cluster.restart_node(replaced_node)
            wait_until(lambda: count_live_storage_nodes(cluster) == 4, 60, "the successor's restart")
        time.sleep(3)
        run_command("umount", rebooted_node["data_dir"])
        run_command("mount", "-o", "loop", get_image_path(cluster, rebooted_node), rebooted_node["data_dir"])
        cluster.restart_node(rebooted_node)
        time.sleep(5)
        if not any(list_ids(cluster) == [1] for _ in range(4)):
            return "the database is unavailable after 45 s, although all five nodes run; the rebooted node logs: " + read_restart_log(cluster, rebooted_node)[-400:]


enter_mount_namespace()
run_case(check)
