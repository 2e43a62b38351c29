"""Promise (docs/backup.md): the backup continues while the nodes have different flags after `backup set-store`.

A rolling change of --backup-url has reached the five oldest of ten storage nodes. Then 48 other databases are deleted.
Each of 24 databases commits a row 20 s later, and the cluster is lost after another 20 s. One of the stores must have each row. CONTROL=1 deletes nothing.
"""
import tempfile
import time

from backup_helpers import get_backup_metrics, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case
from operator_steps import replace_flag, stop_node, wait_until_live, wait_until_replicated
from partial_store_change import NAMES, list_saved_names
from store_change import set_store

DELETED_NAMES = [f"trial{index}" for index in range(48)]


def check() -> str | None:
    with tempfile.TemporaryDirectory() as former_store, tempfile.TemporaryDirectory() as new_store:
        with Cluster("--query-nodes", "1", "--storage-nodes", "10", "--node-cpus", "1", "--backup-url", former_store) as cluster:
            time.sleep(20)
            wait_until_replicated(cluster)
            for name in NAMES + DELETED_NAMES:
                cluster.create_database(name)
                cluster.connect(name).execute("CREATE TABLE item (id int)")
            wait_for_upload(cluster)
            nodes = sorted(cluster.get_nodes("storage"), key=lambda node: node["node_id"])
            set_store(cluster, new_store)
            for node in nodes[:5]:
                stop_node(cluster, node)
                cluster.restart_node(node, replace_flag(node["command"], "--backup-url", new_store))
                time.sleep(3)
                wait_until_live(cluster, node)
            time.sleep(10)
            if not IS_CONTROL:
                print("DELETE statuses:", [cluster.call_admin("DELETE", f"/v1/databases/{name}")[0] for name in DELETED_NAMES])
            time.sleep(20)
            for name in NAMES:
                cluster.connect(name).execute("INSERT INTO item VALUES (1)")
            time.sleep(20)
            print("lag_seconds by node:", [round(lag) for lag in get_backup_metrics(cluster, "lag_seconds", nodes)])
        missing_names = set(NAMES) - list_saved_names(former_store) - list_saved_names(new_store)
        if missing_names:
            return f"neither store has the commits of {len(missing_names)} of {len(NAMES)} databases, which were acknowledged 20 s before the loss"
    return None


run_case(check)
