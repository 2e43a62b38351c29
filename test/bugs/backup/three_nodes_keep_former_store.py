"""Promise (docs/backup.md): `backup restore` exits with 0 only if every live database has returned.

Three of seven storage nodes, with two of the system range's five replicas, are paused during `backup set-store`, and all keep the former --backup-url. Each database
then commits, and the cluster is lost 11 s later. CONTROL=1 pauses no node.
"""
import signal
import tempfile
import time

from backup_helpers import run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import list_ranges
from operator_steps import wait_until_replicated
from store_change import set_store

NAMES = [f"shop{index}" for index in range(48)]


def check() -> str | None:
    with tempfile.TemporaryDirectory() as former_store, tempfile.TemporaryDirectory() as new_store:
        with Cluster("--query-nodes", "1", "--storage-nodes", "7", "--node-cpus", "1", "--backup-url", former_store) as cluster:
            time.sleep(20)
            wait_until_replicated(cluster)
            for name in NAMES:
                cluster.create_database(name)
            wait_for_upload(cluster)
            system_node_ids = list_ranges(cluster)[0]["replica_node_ids"]
            nodes = sorted(cluster.get_nodes("storage"), key=lambda node: node["node_id"] not in system_node_ids)
            paused_nodes = [] if IS_CONTROL else nodes[:2] + nodes[-1:]
            for node in paused_nodes:
                cluster.signal_node(node, signal.SIGSTOP)
            wait_until(lambda: set_store(cluster, new_store, check=False) == 0, 90, "the change of the store")
            for node in paused_nodes:
                cluster.signal_node(node, signal.SIGCONT)
            for name in NAMES:
                cluster.connect(name).execute("CREATE TABLE item AS SELECT 1 AS id")
            time.sleep(11)
        with Cluster("--query-nodes", "1") as restored:
            exit_status, _, _ = run_restore(restored, new_store)
            missing_names = [name for name in NAMES if restored.call_admin("GET", f"/v1/databases/{name}")[0] == 404
                             or not restored.connect(name).execute("SELECT to_regclass('item')").fetchone()[0]]
    if exit_status or missing_names:
        return f"`backup restore` of the new store exits with {exit_status} and lacks {len(missing_names)} of {len(NAMES)} databases or their tables"
    return None


run_case(check)
