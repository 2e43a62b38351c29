"""Promise: an acknowledged snapshot can be restored, and a cluster that gets another store uploads each database once.

The operator copies the store to a new location while the cluster runs, and then restarts all nodes with the new --backup-url. The copy has the
store's identity, but not the last objects. CONTROL=1 copies the store after the cluster has stopped.
"""
import os
import shutil
import tempfile
import time

from backup_helpers import get_backup_metrics, run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case
from store_change import set_store


def check():
    with tempfile.TemporaryDirectory(prefix="baltradb-case-") as root:
        directory, old_store, new_store = (os.path.join(root, name) for name in ("data", "old", "new"))
        with Cluster("--backup-url", old_store, directory=directory) as cluster:
            for name in ("shop", "blog", "wiki"):
                cluster.create_database(name)
                cluster.connect(name).execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
            wait_for_upload(cluster)
            if not IS_CONTROL:
                shutil.copytree(old_store, new_store, ignore=shutil.ignore_patterns("*.tmp"))
            for name in ("shop", "blog"):
                cluster.connect(name).execute("INSERT INTO item VALUES (2)")
            assert cluster.call_admin("DELETE", "/v1/databases/wiki")[0] == 204
            wait_for_upload(cluster)
        if IS_CONTROL:
            shutil.copytree(old_store, new_store)
        violations = []
        with Cluster("--backup-url", new_store, directory=directory) as cluster:
            assert set_store(cluster, new_store, check=False) == 1
            set_store(cluster, new_store, "--moved" if IS_CONTROL else "--abandon-former")
            time.sleep(10)
            cluster.connect("shop").execute("INSERT INTO item VALUES (3)")
            status, snapshot = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})
            if status == 201:
                status, body = cluster.call_admin("POST", "/v1/databases/shop/restore", {"snapshot_id": snapshot["id"]})
                if status != 200:
                    violations.append(f"a new snapshot got 201, and its restore {status}: {body['detail']}")
            wait_for_upload(cluster)
            print("lag_seconds:", get_backup_metrics(cluster, "lag_seconds"), "failures_total:", get_backup_metrics(cluster, "failures_total"))
        with Cluster("--backup-url", new_store) as cluster:
            status, report, _ = run_restore(cluster, new_store)
            for name, expected in (("shop", [(1,), (2,), (3,)]), ("blog", [(1,), (2,)]), ("wiki", None)):
                exists = cluster.call_admin("GET", f"/v1/databases/{name}")[0] == 200
                if (rows := cluster.connect(name).execute("TABLE item").fetchall() if exists else None) != expected:
                    violations.append(f"after backup restore (exit status {status}, failures {list(report.get('failures', {}))}), {name} has {rows}, expected {expected}")
        return "; ".join(violations)


run_case(check)
