"""Promise: `backup restore` returns every database that its cluster has not deleted.

A deletion gets 503 in a store outage, and the cluster loses power. The fleet restore returns that database, as documented, and the
app uses it again. The old machines then boot, and upload the pending tombstone without any request. docs/backup.md asks only that
the old cluster does not run at the restore. CONTROL=1 starts the old cluster again without a pending deletion.
"""
import os
import tempfile
import time

from backup_helpers import run_restore, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case


def check():
    with tempfile.TemporaryDirectory() as store:
        with Cluster("--backup-url", store, base_port=BASE_PORT + 100) as old_cluster:
            old_cluster.create_database("shop")
            old_cluster.connect("shop").execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
            wait_for_upload(old_cluster)
            # A file in place of the directory makes the store refuse tombstones.
            open(store + "/deleted", "w").close()
            if not IS_CONTROL:
                assert old_cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 503
            old_cluster.kill_all()
            os.remove(store + "/deleted")
            old_ids = set(os.listdir(store + "/clusters"))
            with Cluster("--backup-url", store) as serving_cluster:
                assert run_restore(serving_cluster, store)[0] == 0
                old_cluster.start()
                time.sleep(2)
                wait_for_upload(old_cluster)
                old_cluster.kill_all()
                serving_cluster.connect("shop").execute("INSERT INTO item VALUES (2)")
                assert serving_cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201
                [serving_id] = set(os.listdir(store + "/clusters")) - old_ids
        with Cluster("--backup-url", store) as cluster:
            exit_status = run_restore(cluster, store, "--source-cluster", serving_id)[0]
            if cluster.call_admin("GET", "/v1/databases/shop")[0] != 200:
                return f"`backup restore` exited with {exit_status}, but omitted a database that its cluster never deleted"
            assert cluster.connect("shop").execute("TABLE item ORDER BY id").fetchall() == [(1,), (2,)]


run_case(check)
