"""Promise: a node opens the data of every earlier release, and a node with its own disk forms a majority while another is down.

A cluster is upgraded and rolled back to its copies. On the earlier release, a database is deleted while one node is stopped. At the next
upgrade that node still has the database, so it takes its own current disk for an old copy, and never serves although both peers run.
Needs BALTRADB_RELEASED, the binary of b8828e1. CONTROL=1 omits the deletion.
"""
import os
import shutil
import time

from cluster import BALTRADB, Cluster, IS_CONTROL, run_case, wait_until
from helpers import read_restart_log, stop_node, wait_until_replicated
from old_disk_steps import create_table, list_ids, restore_disk


def restart_cluster(cluster, binary, handle_storage_node=lambda node: None):
    for node in reversed(cluster.get_nodes()):
        cluster.kill_node(node)
    for node in cluster.get_nodes("storage"):
        handle_storage_node(node)
    for node in cluster.get_nodes():
        cluster.restart_node(node, [binary, *node["command"][1:]])
    time.sleep(5)
    wait_until(lambda: list_ids(cluster) == [1], 60, "the restarted cluster")


def check():
    released_binary = os.environ["BALTRADB_RELEASED"]
    with Cluster("--query-nodes", "1", binary=released_binary) as cluster:
        create_table(cluster).execute("INSERT INTO item VALUES (1)")
        cluster.create_database("blog")
        time.sleep(5)
        restart_cluster(cluster, BALTRADB, lambda node: shutil.copytree(node["data_dir"], node["data_dir"] + ".copy"))
        restart_cluster(cluster, released_binary, lambda node: restore_disk(node, node["data_dir"] + ".copy"))
        lagging = cluster.get_nodes("storage")[2]
        stop_node(cluster, lagging)
        if not IS_CONTROL:
            wait_until(lambda: cluster.call_admin("DELETE", "/v1/databases/blog")[0] in (204, 404), 60, "the deletion")
        time.sleep(1)
        restart_cluster(cluster, BALTRADB)
        try:
            wait_until_replicated(cluster, timeout=15)
        except TimeoutError:
            if "is an old copy" not in read_restart_log(cluster, lagging):
                raise
            return f"{lagging['name']} calls its current disk an old copy, and every range stays under-replicated"


run_case(check)
