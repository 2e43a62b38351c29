"""Promise X4 (docs/operations/backup.md): after a deletion has got 503, the cluster uploads the tombstone by itself, and 404 confirms that.

A rolling change of --backup-url has reached the four oldest of seven storage nodes. Both stores stay reachable.
24 databases are deleted through a query node with the former store. Each name must get 404 within 45 s.
CONTROL=1 changes five nodes.
"""
import contextlib
import glob
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

from backup_helpers import get_backup_metrics, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case, wait_until
from operator_steps import replace_flag, stop_node, wait_until_live, wait_until_replicated
from partial_store_change import NAMES

CONFIRMATION_TIMEOUT = 45


def list_unconfirmed_names(cluster: Cluster, method: str) -> list[str]:
    with ThreadPoolExecutor(len(NAMES)) as pool:
        statuses = pool.map(lambda name: cluster.call_admin(method, f"/v1/databases/{name}")[0], NAMES)
    return [name for name, status in zip(NAMES, statuses, strict=True) if status not in (204, 404)]


def check() -> str | None:
    with tempfile.TemporaryDirectory() as former_store, tempfile.TemporaryDirectory() as new_store, \
            Cluster("--query-nodes", "1", "--storage-nodes", "7", "--node-cpus", "1", "--backup-url", former_store) as cluster:
        time.sleep(20)
        wait_until_replicated(cluster)
        for name in NAMES:
            cluster.create_database(name)
            cluster.connect(name).execute("CREATE TABLE item AS SELECT 1 AS id")
        wait_for_upload(cluster)
        nodes = sorted(cluster.get_nodes("storage"), key=lambda node: node["node_id"])
        for node in nodes[:5 if IS_CONTROL else 4]:
            stop_node(cluster, node)
            cluster.restart_node(node, replace_flag(node["command"], "--backup-url", new_store))
            time.sleep(3)
            wait_until_live(cluster, node)
        time.sleep(10)
        print("unconfirmed deletions:", len(list_unconfirmed_names(cluster, "DELETE")))
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: not list_unconfirmed_names(cluster, "GET"), CONFIRMATION_TIMEOUT)
        print("lag_seconds by node:", [round(lag) for lag in get_backup_metrics(cluster, "lag_seconds", nodes)])
        if names := list_unconfirmed_names(cluster, "GET"):
            missing_count = sum(not any(glob.glob(f"{store}/deleted/{name}.*") for store in (former_store, new_store)) for name in NAMES)
            return (f"{len(names)} of {len(NAMES)} deletions are unconfirmed after {CONFIRMATION_TIMEOUT} s, "
                    f"and {missing_count} have a tombstone in neither store")
    return None


run_case(check)
