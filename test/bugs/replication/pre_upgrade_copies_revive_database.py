"""Promise: a deleted database never returns data again.

A cluster is upgraded, and a database is deleted. All storage nodes then restart on the new binary, without any flag, from the copies that
preceded the upgrade. The backup store has the tombstone and newer disk versions, but the nodes serve the database.
Needs BALTRADB_RELEASED, the binary of b8828e1. CONTROL=1 keeps the current directories.
"""
import os
import shutil
import time

from cluster import BALTRADB, Cluster, IS_CONTROL, run_case, wait_until
from old_disk_steps import create_table, list_ids, restore_disk


def restart_cluster(cluster, handle_storage_node):
    for node in cluster.get_nodes():
        cluster.kill_node(node)
    for node in cluster.get_nodes("storage"):
        handle_storage_node(node)
    for node in cluster.get_nodes():
        cluster.restart_node(node, [BALTRADB, *node["command"][1:]])
    time.sleep(6)


def check():
    with Cluster("--query-nodes", "1", binary=os.environ["BALTRADB_RELEASED"]) as cluster:
        create_table(cluster).execute("INSERT INTO item VALUES (1)")
        time.sleep(3)
        restart_cluster(cluster, lambda node: shutil.copytree(node["data_dir"], node["data_dir"] + ".copy"))
        wait_until(lambda: list_ids(cluster) == [1], 60, "the upgraded cluster")
        wait_until(lambda: cluster.call_admin("DELETE", "/v1/databases/shop")[0] in (204, 404), 60, "the deletion")
        time.sleep(3)
        restart_cluster(cluster, lambda node: IS_CONTROL or restore_disk(node, node["data_dir"] + ".copy"))
        time.sleep(4)
        if (ids := list_ids(cluster)) is not None:
            return f"the deleted database returned the rows {ids}"


run_case(check)
