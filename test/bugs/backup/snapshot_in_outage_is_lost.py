"""Promise: a snapshot that got 201 survives the loss of the cluster.

The store has every commit of a database, and then becomes unreachable. A snapshot is requested, and the cluster is lost before the store returns.
CONTROL=1 takes the snapshot before the outage.
"""
import os
import tempfile

from backup_helpers import run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case


def check():
    with tempfile.TemporaryDirectory(prefix="baltradb-case-") as root:
        store, volume = os.path.join(root, "store"), os.path.join(root, "volume")
        with Cluster("--backup-url", store) as cluster:
            cluster.create_database("shop")
            cluster.connect("shop").execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
            if IS_CONTROL:
                status, snapshot = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})
            wait_for_upload(cluster)
            # A file in place of the directory fails every request.
            os.rename(store, volume)
            open(store, "w").close()
            if not IS_CONTROL:
                status, snapshot = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})
            if status == 503:
                return None
            assert status == 201, (status, snapshot)
            cluster.kill_all()
        with Cluster("--backup-url", volume) as cluster:
            exit_status = run_restore(cluster, volume)[0]
            status = cluster.call_admin("POST", "/v1/databases/shop/restore", {"snapshot_id": snapshot["id"]})[0]
            if status != 200:
                return f"a snapshot got 201, and after `backup restore` (exit status {exit_status}) its restore gets {status}"


run_case(check)
