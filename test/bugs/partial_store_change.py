"""A rolling restart gives another --backup-url to some of nine storage nodes. Both stores stay reachable. Each of 24 databases then commits
a row, which the former store must have 20 s later. After `backup set-store`, the same holds for a second row and the new store.
CONTROL=1 restarts those nodes with the same URL.
"""
import shutil
import signal
import tempfile
import time

from backup_helpers import get_backup_metrics, run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL
from operator_steps import replace_flag, stop_node, wait_until_live, wait_until_replicated
from store_change import set_store

NAMES = [f"shop{index}" for index in range(24)]


def list_saved_names(store: str, row_count: int = 1) -> set[str]:
    with Cluster("--query-nodes", "1") as cluster:
        run_restore(cluster, store)
        return {name for name in NAMES if cluster.call_admin("GET", f"/v1/databases/{name}")[0] == 200
                and cluster.connect(name).execute("TABLE item").rowcount == row_count}


def insert_rows(cluster: Cluster) -> None:
    for name in NAMES:
        cluster.connect(name).execute("INSERT INTO item VALUES (1)")
    time.sleep(20)
    print("lag_seconds by node:", [round(lag) for lag in get_backup_metrics(cluster, "lag_seconds", cluster.get_nodes("storage"))])


def check_partial_change(changed_nodes: slice) -> str | None:
    """changed_nodes selects among the storage nodes, from the oldest on."""
    with tempfile.TemporaryDirectory() as former_store, tempfile.TemporaryDirectory() as new_store, tempfile.TemporaryDirectory() as former_copy:
        with Cluster("--query-nodes", "1", "--storage-nodes", "9", "--node-cpus", "1", "--backup-url", former_store) as cluster:
            time.sleep(20)
            wait_until_replicated(cluster)
            for name in NAMES:
                cluster.create_database(name)
                cluster.connect(name).execute("CREATE TABLE item (id int)")
            wait_for_upload(cluster)
            nodes = sorted(cluster.get_nodes("storage"), key=lambda node: node["node_id"])
            for node in nodes[changed_nodes]:
                stop_node(cluster, node)
                cluster.restart_node(node, replace_flag(node["command"], "--backup-url", former_store if IS_CONTROL else new_store))
                time.sleep(3)
                wait_until_live(cluster, node)
            time.sleep(15)
            insert_rows(cluster)
            for node in nodes:
                cluster.signal_node(node, signal.SIGSTOP)
            shutil.copytree(former_store, former_copy, dirs_exist_ok=True)
            for node in nodes:
                cluster.signal_node(node, signal.SIGCONT)
            wait_until_replicated(cluster)
            set_store(cluster, new_store)
            insert_rows(cluster)
        for description, store, row_count in (("former", former_copy, 1), ("new", new_store, 2)):
            if missing_names := set(NAMES) - list_saved_names(store, row_count):
                return f"the {description} store lacks the commits of {len(missing_names)} of {len(NAMES)} databases, 20 s after their acknowledgment"
    return None
