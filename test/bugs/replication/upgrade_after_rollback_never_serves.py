"""Promise: a node opens the data of every earlier release, and CHANGELOG.md offers copies of the data directories as the way back.

A cluster is upgraded, returned to its copies, and takes commits on the earlier release. At the next upgrade every node has its
own current disk, but the backup store remembers the first upgrade's disk versions, so no node serves.
Needs BALTRADB_RELEASED, the binary of b8828e1. CONTROL=1 omits the first upgrade.
"""
import os
import shutil
import time

from cluster import BALTRADB, Cluster, IS_CONTROL, run_case
from helpers import read_restart_log, stop_node
from old_disk_steps import create_table, list_ids, restore_disk


def restart_cluster(cluster, binary, handle_storage_node=lambda node: None):
    for node in reversed(cluster.get_nodes()):
        stop_node(cluster, node)
    for node in cluster.get_nodes("storage"):
        handle_storage_node(node)
    for node in cluster.get_nodes():
        cluster.restart_node(node, [binary, *node["command"][1:]])
    time.sleep(8)


def check():
    released_binary = os.environ["BALTRADB_RELEASED"]
    with Cluster("--query-nodes", "1", binary=released_binary) as cluster:
        create_table(cluster).execute("INSERT INTO item VALUES (1)")
        restart_cluster(cluster, released_binary if IS_CONTROL else BALTRADB, lambda node: shutil.copytree(node["data_dir"], node["data_dir"] + ".copy"))
        assert list_ids(cluster) == [1]
        restart_cluster(cluster, released_binary, lambda node: restore_disk(node, node["data_dir"] + ".copy"))
        with cluster.connect("shop") as connection:
            connection.execute("INSERT INTO item VALUES (2)")
        restart_cluster(cluster, BALTRADB)
        if (ids := list_ids(cluster)) != [1, 2]:
            refusal_count = sum("is an old copy" in read_restart_log(cluster, node) for node in cluster.get_nodes("storage"))
            return f"after the second upgrade, item has {ids}, and {refusal_count} of 3 nodes call their current disks old copies"


run_case(check)
