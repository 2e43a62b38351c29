"""Promise: a snapshot holds every commit acknowledged before it, and `backup restore` lists those whose state the store lacks.

The operator copies the store while the cluster runs, and then restarts the cluster with the copy, which lacks two snapshots. The cluster
refuses their restores with 400. `backup restore` lists only the last as lost. It exits with 0, and gives the other an older state.
CONTROL=1 copies the store after the snapshots. RETURN=1 uses no copy: the cluster takes the snapshots in another store, and returns to the first.
"""
import functools
import os
import shutil
import tempfile

from backup_helpers import run_restore
from cluster import Cluster, IS_CONTROL, run_case, wait_until
from store_change import set_store


def set_balance(cluster, balance):
    """Returns the ID of a snapshot that holds balance."""
    cluster.connect("shop").execute("UPDATE account SET balance = %s", [balance])
    replies = []
    wait_until(lambda: replies.append(cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})) or replies[-1][0] == 201, 60, "a snapshot")
    return replies[-1][1]["id"]


def read_snapshot(cluster, snapshot_id):
    """Returns the balance in a clone of the snapshot, or else the HTTP status."""
    name = f"clone-{snapshot_id}"
    status, _ = cluster.call_admin("POST", "/v1/databases", {"name": name, "password": "p", "source": {"database": "shop", "snapshot_id": snapshot_id}})
    if status != 201:
        return f"HTTP {status}"
    balance = cluster.connect(name, password="p").execute("SELECT balance FROM account").fetchone()[0]
    cluster.call_admin("DELETE", f"/v1/databases/{name}")
    return balance


def change_store(cluster, store, method_flag):
    cluster.kill_all()
    cluster.flags[-1] = store
    cluster.start()
    set_store(cluster, store, method_flag)


def check():
    with tempfile.TemporaryDirectory() as directory:
        first_store, second_store = os.path.join(directory, "first"), os.path.join(directory, "second")
        returns_to_first = os.environ.get("RETURN") == "1" and not IS_CONTROL
        with Cluster("--query-nodes", "1", "--backup-url", first_store) as cluster:
            cluster.create_database("shop")
            cluster.connect("shop").execute("CREATE TABLE account AS SELECT 0 AS balance")
            snapshot_ids = {100: set_balance(cluster, 100)}
            copy_store = functools.partial(shutil.copytree, first_store, second_store, ignore=shutil.ignore_patterns("*.tmp"))
            if returns_to_first:
                change_store(cluster, second_store, "--abandon-former")
            elif not IS_CONTROL:
                copy_store()
            snapshot_ids |= {balance: set_balance(cluster, balance) for balance in (200, 300)}
            if IS_CONTROL:
                copy_store()
            store = first_store if returns_to_first else second_store
            change_store(cluster, store, "--abandon-former" if returns_to_first else "--moved")
            snapshot_ids[400] = set_balance(cluster, 400)
            print("before the loss:", {balance: read_snapshot(cluster, snapshot_id) for balance, snapshot_id in snapshot_ids.items()})
        with Cluster("--query-nodes", "1") as new_cluster:
            exit_status, report, _ = run_restore(new_cluster, store)
            results = {balance: read_snapshot(new_cluster, snapshot_id) for balance, snapshot_id in snapshot_ids.items()}
            print(snapshot_ids, exit_status, report, results)
            for expected, actual in results.items():
                if actual != expected and snapshot_ids[expected] not in report.get("lost_snapshots", {}).get("shop", []):
                    return f"`backup restore` exited with {exit_status}, and the snapshot of balance {expected} returns {actual}"


run_case(check)
