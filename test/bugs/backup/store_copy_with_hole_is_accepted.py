"""Promise: an acknowledged snapshot can be restored.

The operator copies the store to a new location while the cluster runs. The copy lacks the objects of one interval, but has the later ones.
CONTROL=1 copies every object.
"""
import os
import pathlib
import tempfile
import time

from backup_helpers import wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case

NAMES = [f"shop{index}" for index in range(24)]


def insert_rows(cluster, row_id):
    for name in NAMES:
        with cluster.connect(name) as connection:
            connection.execute(f"CREATE TABLE IF NOT EXISTS item (id int PRIMARY KEY); INSERT INTO item VALUES ({row_id})")
    wait_for_upload(cluster)


def check():
    with tempfile.TemporaryDirectory(prefix="baltradb-case-") as root:
        directory, store = os.path.join(root, "data"), pathlib.Path(root, "store")
        with Cluster("--backup-url", str(store), directory=directory) as cluster:
            for name in NAMES:
                cluster.create_database(name)
            insert_rows(cluster, 1)
            earlier_paths = set(store.glob("clusters/*/recent/*/*"))
            insert_rows(cluster, 2)
            missing_paths = set(store.glob("clusters/*/recent/*/*")) - earlier_paths
            insert_rows(cluster, 3)
        for path in () if IS_CONTROL else missing_paths:
            path.unlink(missing_ok=True)
        with Cluster("--backup-url", str(store), directory=directory) as cluster:
            time.sleep(10)
            status, snapshot = cluster.call_admin("POST", f"/v1/databases/{NAMES[0]}/snapshots", {})
            if status == 201:
                status, body = cluster.call_admin("POST", f"/v1/databases/{NAMES[0]}/restore", {"snapshot_id": snapshot["id"]})
                if status != 200:
                    return f"a new snapshot got 201, and its restore {status}: {body['detail']}"


run_case(check)
