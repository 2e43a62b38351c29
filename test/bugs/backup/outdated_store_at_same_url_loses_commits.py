"""Promise: a store that lacks a node's last upload, as an outdated copy does, gets every database and tombstone again.

The files of the store of a stopped cluster, and then of a running one, are replaced by a copy from before a commit and a deletion.
The cluster is lost 15 s later. CONTROL=1 keeps the files.
"""
import pathlib
import shutil
import tempfile
import time

from backup_helpers import run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case


def check_replacement(restarts):
    with tempfile.TemporaryDirectory() as directory:
        store, copy = directory + "/store", directory + "/copy"
        with Cluster("--query-nodes", "1", "--backup-url", store) as cluster:
            for name in ("shop", "blog"):
                cluster.create_database(name)
                cluster.connect(name).execute("CREATE TABLE item (id int)")
            wait_for_upload(cluster)
            shutil.copytree(store, copy, ignore=shutil.ignore_patterns("*.tmp"))
            cluster.connect("shop").execute("INSERT INTO item VALUES (1)")
            assert cluster.call_admin("DELETE", "/v1/databases/blog")[0] == 204
            wait_for_upload(cluster)
            time.sleep(5)
            if restarts:
                cluster.kill_all()
            if not IS_CONTROL:
                for path in pathlib.Path(store).glob("*/"):
                    shutil.rmtree(path)
                shutil.copytree(copy, store, dirs_exist_ok=True)
            if restarts:
                cluster.start()
            time.sleep(15)
        with Cluster("--query-nodes", "1") as restored:
            exit_status, report, error = run_restore(restored, store)
            if exit_status:
                return f"the restore exited with {exit_status}: {report} {error}"
            row_count, status = restored.connect("shop").execute("TABLE item").rowcount, restored.call_admin("GET", "/v1/databases/blog")[0]
            if (row_count, status) != (1, 404):
                return f"the restore exited with 0; shop has {row_count} rows, expected 1, and the deleted database gets {status}, expected 404"
    return None


run_case(lambda: check_replacement(restarts=True) or check_replacement(restarts=False))
