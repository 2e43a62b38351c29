"""Rebooted nodes do not wait for a replaced peer that failed before the upgrade (docs/replication.md, Old disks).

One of three storage nodes fails under 063643c6, so that no node has recorded its address, and the others are upgraded. A node with an empty disk joins at the
failed one's address. 8 s later the other two reboot, which a remount stands for. CONTROL=1 keeps the volumes mounted.
"""
import os
import shutil
import time

from cluster import BALTRADB, Cluster, IS_CONTROL, run_case
from helpers import stop_node
from loop_disks import create_cluster_directory, enter_mount_namespace
from old_disk_steps import create_table, list_ids
from restored_volume_steps import DISK_MIB, get_image_path, run_command

PREVIOUS_BALTRADB = os.environ["BALTRADB_VERSION_5"]


def check():
    with create_cluster_directory(DISK_MIB) as directory, Cluster("--query-nodes", "1", directory=directory, binary=PREVIOUS_BALTRADB) as cluster:
        create_table(cluster).execute("INSERT INTO item VALUES (1)")
        time.sleep(3)
        *intact_nodes, failed_node = cluster.get_nodes("storage")
        cluster.kill_node(failed_node)
        for node in cluster.get_nodes():
            node["command"][0] = BALTRADB
        running_nodes = [*intact_nodes, *cluster.get_nodes("query")]
        for node in running_nodes:
            stop_node(cluster, node)
        for node in running_nodes:
            cluster.restart_node(node)
        time.sleep(6)
        assert list_ids(cluster) == [1]
        for entry in os.scandir(failed_node["data_dir"]):
            (shutil.rmtree if entry.is_dir() else os.remove)(entry.path)
        cluster.restart_node(failed_node)
        time.sleep(8)
        for node in intact_nodes:
            cluster.kill_node(node)
        for node in intact_nodes:
            if not IS_CONTROL:
                run_command("umount", node["data_dir"])
                run_command("mount", "-o", "loop", get_image_path(cluster, node), node["data_dir"])
            cluster.restart_node(node)
        time.sleep(5)
        if not any(list_ids(cluster) == [1] for _ in range(3)):
            return "the database is unavailable after 35 s, although all three nodes run"


enter_mount_namespace()
run_case(check)
