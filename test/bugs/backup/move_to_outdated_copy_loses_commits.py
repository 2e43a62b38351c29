"""Promise: the store has every commit that was acknowledged by `restorable_through`, and a deletion is final.

The store of a running cluster is copied. A commit and a deletion follow, and then `set-store --moved` with the copy. CONTROL=1 copies after them.
"""
import shutil
import tempfile
import time

from backup_helpers import get_restorable_time, run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case, wait_until
from store_change import set_store


def check():
    with tempfile.TemporaryDirectory() as directory:
        store, copy = directory + "/store", directory + "/copy"
        with Cluster("--query-nodes", "1", "--backup-url", store) as cluster:
            for name in ("shop", "blog"):
                cluster.create_database(name)
                cluster.connect(name).execute("CREATE TABLE item (id int)")
            wait_for_upload(cluster)
            if not IS_CONTROL:
                shutil.copytree(store, copy, ignore=shutil.ignore_patterns("*.tmp"))
            cluster.connect("shop").execute("INSERT INTO item VALUES (1)")
            assert cluster.call_admin("DELETE", "/v1/databases/blog")[0] == 204
            wait_for_upload(cluster)
            if IS_CONTROL:
                shutil.copytree(store, copy, ignore=shutil.ignore_patterns("*.tmp"))
            if set_store(cluster, copy, "--moved", check=False) == 0:
                store = copy
            change_time = time.time()
            wait_until(lambda: get_restorable_time(cluster) > change_time, 30, "restorable_through")
        with Cluster("--query-nodes", "1") as restored:
            exit_status, report, error = run_restore(restored, store)
            if exit_status:
                return f"the restore exited with {exit_status}: {report} {error}"
            row_count, status = restored.connect("shop").execute("TABLE item").rowcount, restored.call_admin("GET", "/v1/databases/blog")[0]
            if (row_count, status) != (1, 404):
                return f"the restore exited with 0; shop has {row_count} rows, expected 1, and the deleted database gets {status}, expected 404"
    return None


run_case(check)
