"""Promise: a deleted database never returns, and `backup restore` can be repeated.

The new cluster has another store. A repetition of the command ignores the tombstones in that store, and creates a database
again whose deletion was acknowledged. It has the ID of its tombstone, so a restore from the new store omits it and its new
commits without a message. CONTROL=1 gives both clusters the same store.
"""
import os

from backup_helpers import run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case


def check():
    with Cluster() as old_cluster:
        old_store = os.path.join(old_cluster.directory, "backup")
        new_store = old_store if IS_CONTROL else os.path.join(old_cluster.directory, "other-backup")
        old_cluster.create_database("shop")
        old_cluster.connect("shop").execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
        wait_for_upload(old_cluster)
        old_cluster.kill_all()
        with Cluster("--backup-url", new_store) as cluster:
            assert run_restore(cluster, old_store, "--target-backup-url", new_store)[0] == 0
            assert cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 204
            run_restore(cluster, old_store, "--target-backup-url", new_store)
            if cluster.call_admin("GET", "/v1/databases/shop")[0] == 404:
                return None
            rows = cluster.connect("shop").execute("TABLE item").fetchall()
            cluster.connect("shop").execute("INSERT INTO item VALUES (2)")
            wait_for_upload(cluster)
        with Cluster("--backup-url", new_store) as cluster:
            exit_status = run_restore(cluster, new_store)[0]
            status = cluster.call_admin("GET", "/v1/databases/shop")[0]
        return f"the deleted database returned rows {rows}; after a restore from the new store (exit status {exit_status}), its GET gets {status}"


run_case(check)
