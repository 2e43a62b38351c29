"""A rolling restart gives another --backup-url to some of nine storage nodes. Both stores stay reachable. Each of 24 databases then commits
a row, and the cluster is lost 20 s later. One of the stores must have each row. CONTROL=1 restarts those nodes with the same URL.
"""
import tempfile
import time

from backup_helpers import get_backup_metrics, run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL
from operator_steps import replace_flag, stop_node, wait_until_live, wait_until_replicated

NAMES = [f"shop{index}" for index in range(24)]


def list_saved_names(store: str) -> set[str]:
    with Cluster("--query-nodes", "1") as cluster:
        run_restore(cluster, store)
        return {name for name in NAMES if cluster.call_admin("GET", f"/v1/databases/{name}")[0] == 200 and cluster.connect(name).execute("TABLE item").rowcount}


def check_partial_change(changed_nodes: slice) -> str | None:
    """changed_nodes selects among the storage nodes, from the oldest on."""
    with tempfile.TemporaryDirectory() as former_store, tempfile.TemporaryDirectory() as new_store:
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
            for name in NAMES:
                cluster.connect(name).execute("INSERT INTO item VALUES (1)")
            time.sleep(20)
            print("lag_seconds by node:", [round(lag) for lag in get_backup_metrics(cluster, "lag_seconds", nodes)])
        missing_names = set(NAMES) - list_saved_names(former_store) - list_saved_names(new_store)
        if missing_names:
            return f"neither store has the commits of {len(missing_names)} of {len(NAMES)} databases, which were acknowledged 20 s before the loss"
    return None
