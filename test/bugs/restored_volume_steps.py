"""The steps of the cases in which a node returns from a snapshot of its volume.

Rows are committed on two nodes while the third is down. All nodes then fail. One of the two returns from the snapshot, and
starts beside the third while the intact node is down and the backup store is gone. With CONTROL=1, the node
keeps its current volume.
"""
import os
import shutil
import signal
import subprocess
import time

from cluster import Cluster, IS_CONTROL
from helpers import stop_node
from loop_disks import create_cluster_directory
from old_disk_steps import create_table, list_ids

ROW_COUNT, DISK_MIB = 100, 1024


def run_command(*command):
    subprocess.run(command, check=True)


def get_image_path(cluster, node):
    return os.path.join(os.path.dirname(cluster.directory), node["name"].replace("storage", "disk") + ".img")


def snapshot_volume(cluster, node):
    image = get_image_path(cluster, node)
    cluster.signal_node(node, signal.SIGSTOP)
    run_command("fsfreeze", "--freeze", node["data_dir"])
    run_command("cp", "--sparse=always", image, image + ".snapshot")
    run_command("fsfreeze", "--unfreeze", node["data_dir"])
    cluster.signal_node(node, signal.SIGCONT)


def restore_volume(cluster, node, is_in_place):
    image = get_image_path(cluster, node)
    run_command("umount", node["data_dir"])
    if is_in_place:
        run_command("cp", "--sparse=always", image + ".snapshot", image)
    run_command("mount", "-o", "loop", image if is_in_place else image + ".snapshot", node["data_dir"])


def check_restored_volume(is_in_place):
    """Returns the violation, if any. The snapshot replaces the content of the node's volume if is_in_place, and otherwise the volume."""
    with create_cluster_directory(DISK_MIB) as directory, Cluster("--query-nodes", "1", directory=directory) as cluster:
        connection = create_table(cluster)
        intact_node, restored_node, lagging_node = cluster.get_nodes("storage")
        query_node = cluster.get_nodes("query")[0]
        time.sleep(2)
        stop_node(cluster, lagging_node)
        snapshot_volume(cluster, restored_node)
        for row_id in range(ROW_COUNT):
            connection.execute("INSERT INTO item VALUES (%s)", [row_id])
        for node in (intact_node, restored_node, query_node):
            cluster.kill_node(node)
        shutil.rmtree(os.path.join(directory, "backup"))
        if not IS_CONTROL:
            restore_volume(cluster, restored_node, is_in_place)
        for node in (restored_node, lagging_node, query_node):
            cluster.restart_node(node)
        time.sleep(8)
        ids = list_ids(cluster)
        if ids is not None and len(ids) != ROW_COUNT:
            return f"of {ROW_COUNT} acknowledged rows, a query returned {len(ids)}"
