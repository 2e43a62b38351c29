"""`range recover` does not serve a database that was deleted before the cluster got its first store.

Promise (docs/guarantees.md): a deleted database never returns data again.

A cluster without a store deletes a database while one node is down, and then gets a store. After `restorable_through` has passed
that time, the other nodes are lost. CONTROL=1 deletes the database after `backup set-store`.
"""
import subprocess
import tempfile
import time

from backup_helpers import get_restorable_time, is_password_accepted
from cluster import BALTRADB, Cluster, IS_CONTROL, PASSWORD, run_case, wait_until
from helpers import replace_flag, stop_node, wait_until_replicated
from operator_steps import wait_until_leaderless, wait_until_live
from store_change import set_store


def remove_backup_flag(cluster, node):
    """`baltradb dev` passes `--backup-url none`, which would keep the node from following the setting."""
    stop_node(cluster, node)
    node["command"] = replace_flag(node["command"], "--backup-url", "")
    cluster.restart_node(node)
    time.sleep(2)


def check():
    with tempfile.TemporaryDirectory() as store, Cluster("--query-nodes", "1", "--backup-url", "none") as cluster:
        for node in cluster.get_nodes():
            if "--backup-url" in node["command"]:
                remove_backup_flag(cluster, node)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        wait_until_live(cluster, survivor)
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE item (id int); INSERT INTO item VALUES (1)")
        wait_until_replicated(cluster)
        time.sleep(1)
        cluster.kill_node(survivor)
        if not IS_CONTROL:
            assert cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 204
        time.sleep(1)
        set_store(cluster, store)
        time.sleep(5)
        if IS_CONTROL:
            assert cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 204
        deletion_time = time.time()
        wait_until(lambda: get_restorable_time(cluster) > deletion_time, 60, "restorable_through")
        for node in lost_nodes:
            cluster.kill_node(node)
        cluster.restart_node(survivor, [*survivor["command"], "--backup-url", store])
        wait_until_leaderless(cluster)
        subprocess.run([BALTRADB, "range", "recover", "--accept-data-loss", "--data-dir", cluster.directory], check=True, timeout=90)
        if is_password_accepted(cluster, "shop", PASSWORD):
            return f"`range recover` exited with 0, and the deleted database returns {cluster.connect('shop').execute('TABLE item').fetchall()}"


run_case(check)
