"""Promise: a node opens the data of every earlier release, and any change of --backup-url only uploads each database again.

A cluster is upgraded, and rolled back to its copies with another store, as CHANGELOG.md prescribes. The next upgrade uses the first
--backup-url again. No database was ever deleted, but no storage node serves, because the store lacks the identity of the last uploads.
Needs BALTRADB_RELEASED, the binary of b8828e1. CONTROL=1 keeps the other store.
"""
import os
import shutil
import tempfile
import time

from cluster import BALTRADB, Cluster, IS_CONTROL, run_case
from helpers import read_restart_log, replace_flag
from old_disk_steps import create_table, list_ids, restore_disk


def restart_cluster(cluster, binary, backup_url, handle_storage_node=lambda node: None):
    for node in reversed(cluster.get_nodes()):
        cluster.kill_node(node)
    for node in cluster.get_nodes("storage"):
        handle_storage_node(node)
    for node in cluster.get_nodes():
        cluster.restart_node(node, [binary, *replace_flag(node["command"], "--backup-url", backup_url)[1:]])
    time.sleep(6)


def check():
    released_binary = os.environ["BALTRADB_RELEASED"]
    with tempfile.TemporaryDirectory(prefix="baltradb-case-") as root:
        first_url, other_url = os.path.join(root, "first"), os.path.join(root, "other")
        with Cluster("--query-nodes", "1", "--backup-url", first_url, binary=released_binary) as cluster:
            create_table(cluster).execute("INSERT INTO item VALUES (1)")
            restart_cluster(cluster, BALTRADB, first_url, lambda node: shutil.copytree(node["data_dir"], node["data_dir"] + ".copy"))
            assert list_ids(cluster) == [1]
            restart_cluster(cluster, released_binary, other_url, lambda node: restore_disk(node, node["data_dir"] + ".copy"))
            cluster.connect("shop").execute("INSERT INTO item VALUES (2)")
            assert cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201
            time.sleep(1)
            restart_cluster(cluster, BALTRADB, other_url if IS_CONTROL else first_url)
            if (ids := list_ids(cluster)) != [1, 2]:
                waiting_count = sum("whose tombstones this node cannot read" in read_restart_log(cluster, node) for node in cluster.get_nodes("storage"))
                return f"after the second upgrade, item has {ids}, and {waiting_count} of 3 nodes wait for tombstones of a healthy store"


run_case(check)
