"""Rebooted nodes with confirmed disks do not wait for a peer at whose address an empty node runs (docs/replication.md, Old disks).

All three storage nodes fail and reboot, which a remount stands for. Two have their current disks, and the backup store confirms them. The third returns at
its address with an empty disk, and can get an ID only once the others serve. CONTROL=1 keeps the volumes mounted.
"""
import os
import shutil
import time

from cluster import Cluster, IS_CONTROL, run_case
from helpers import read_restart_log
from loop_disks import create_cluster_directory, enter_mount_namespace
from old_disk_steps import create_table, list_ids
from restored_volume_steps import DISK_MIB, get_image_path, run_command


def check():
    with create_cluster_directory(DISK_MIB) as directory, Cluster("--query-nodes", "1", directory=directory) as cluster:
        create_table(cluster).execute("INSERT INTO item VALUES (1)")
        time.sleep(5)
        *intact_nodes, empty_node = cluster.get_nodes("storage")
        for node in cluster.get_nodes():
            cluster.kill_node(node)
        for entry in os.scandir(empty_node["data_dir"]):
            (shutil.rmtree if entry.is_dir() else os.remove)(entry.path)
        for node in [] if IS_CONTROL else intact_nodes:
            run_command("umount", node["data_dir"])
            run_command("mount", "-o", "loop", get_image_path(cluster, node), node["data_dir"])
        for node in cluster.get_nodes():
            cluster.restart_node(node)
        time.sleep(5)
        if not any(list_ids(cluster) == [1] for _ in range(4)):
            return "the database is unavailable after 45 s; the empty node logs: " + "".join(read_restart_log(cluster, empty_node).splitlines()[-1:])


enter_mount_namespace()
run_case(check)
