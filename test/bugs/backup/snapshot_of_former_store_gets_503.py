"""After `backup set-store --abandon-former`, a listed snapshot must be restorable, or be refused with a final error.

docs/restore.md: a snapshot lasts until it or its database is deleted. docs/admin-api.md: 503 means that the outcome is unknown.
The trigger restarts the cluster with another store, while the former one stays intact. The control keeps the store.
"""
import os
import tempfile

from backup_helpers import wait_for_upload
from cluster import IS_CONTROL, Cluster, run_case
from store_change import set_store


def check_snapshot_after_store_change():
    with tempfile.TemporaryDirectory() as directory:
        data_directory, first_store = os.path.join(directory, "cluster"), os.path.join(directory, "first")
        second_store = first_store if IS_CONTROL else os.path.join(directory, "second")
        with Cluster("--backup-url", first_store, directory=data_directory) as cluster:
            cluster.create_database("shop")
            cluster.connect("shop").execute("CREATE TABLE orders AS SELECT 1 AS id")
            snapshot_id = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[1]["id"]
            cluster.connect("shop").execute("DELETE FROM orders")
        with Cluster("--backup-url", second_store, directory=data_directory) as cluster:
            if not IS_CONTROL:
                set_store(cluster, second_store, "--abandon-former")
            assert cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201
            wait_for_upload(cluster)
            listed_ids = [listed["id"] for listed in cluster.call_admin("GET", "/v1/databases/shop/snapshots")[1]["snapshots"]]
            status, body = cluster.call_admin("POST", "/v1/databases/shop/restore", {"snapshot_id": snapshot_id})
            if snapshot_id in listed_ids and status >= 500:
                return f"the store is healthy and the snapshot is listed, but its restore gets {status}: {body['detail']}"
    return None


run_case(check_snapshot_after_store_change)
