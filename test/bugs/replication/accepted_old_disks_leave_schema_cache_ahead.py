"""Promise: an autocommit statement gets no 40001, and --accept-old-disk loses only the commits that the copies lack.

All storage nodes restart from copies with --accept-old-disk, while the query node keeps running. It has seen a discarded
CREATE TABLE, so the nodes must either refuse the copies and say so, or serve without 40001. CONTROL=1 keeps the current directories.
"""
import shutil
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from helpers import read_restart_log
from old_disk_steps import create_table, list_ids, restore_disk


def restart_storage_nodes(cluster, handle_node, *flags):
    for node in cluster.get_nodes("storage"):
        cluster.kill_node(node)
    for node in cluster.get_nodes("storage"):
        handle_node(node)
        cluster.restart_node(node, [*node["command"], *flags])
    time.sleep(5)


def check():
    with Cluster("--query-nodes", "1") as cluster:
        create_table(cluster).close()
        restart_storage_nodes(cluster, lambda node: shutil.copytree(node["data_dir"], node["data_dir"] + ".copy"))
        with cluster.connect("shop") as connection:
            connection.execute("CREATE TABLE note (id int)")
        restart_storage_nodes(cluster, lambda node: IS_CONTROL or restore_disk(node, node["data_dir"] + ".copy"), "--accept-old-disk")
        if not IS_CONTROL and all("is an old copy" in read_restart_log(cluster, node) for node in cluster.get_nodes("storage")):
            return None if list_ids(cluster) is None else "the nodes serve from copies that they report as old"
        sqlstates = []
        for row_id in range(5):
            try:
                with cluster.connect("shop") as connection:
                    connection.execute("INSERT INTO item VALUES (%s)", [row_id])
                return None
            except psycopg.Error as error:
                sqlstates.append(error.sqlstate)
                time.sleep(2)
        return f"INSERT on new connections got {sqlstates}"


run_case(check)
