"""A rebooted node does not wait for a peer that has been drained and stopped while it was down (docs/replication.md, Old disks).

A remount stands for the reboot. CONTROL=1 keeps the volume mounted.
"""
import time

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import list_ranges, stop_node
from loop_disks import create_cluster_directory, enter_mount_namespace
from old_disk_steps import create_table, list_ids
from restored_volume_steps import DISK_MIB, get_image_path, run_command

START_SECONDS = 12


def check():
    with create_cluster_directory(DISK_MIB, 4) as directory, Cluster("--storage-nodes", "4", "--query-nodes", "1", directory=directory) as cluster:
        create_table(cluster).execute("INSERT INTO item VALUES (1)")
        time.sleep(10)
        nodes = {node["node_id"]: node for node in cluster.get_nodes("storage")}
        rebooted_node, drained_node, remaining_node = (nodes[node_id] for node_id in list_ranges(cluster, "shop")[0]["replica_node_ids"])
        stop_node(cluster, rebooted_node)
        assert cluster.call_admin("POST", f"/v1/nodes/{drained_node['node_id']}/drain")[0] == 202
        wait_until(lambda: drained_node["node_id"] not in list_ranges(cluster, "shop")[0]["replica_node_ids"], 60, "the move of the database's replica")
        time.sleep(5)
        stop_node(cluster, drained_node)
        if not IS_CONTROL:
            run_command("umount", rebooted_node["data_dir"])
            run_command("mount", "-o", "loop", get_image_path(cluster, rebooted_node), rebooted_node["data_dir"])
        cluster.restart_node(rebooted_node)
        time.sleep(START_SECONDS)
        cluster.kill_node(remaining_node)
        if list_ids(cluster) != [1]:
            return f"{START_SECONDS} s after its start, the rebooted node is missing from the database's majority"


enter_mount_namespace()
run_case(check)
