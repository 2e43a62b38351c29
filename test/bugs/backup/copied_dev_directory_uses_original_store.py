"""Promise: `baltradb dev` keeps its backup in its data directory, so a copy of that is an independent cluster.

A killed cluster with a pending commit is copied. The original runs again, and then the copy. CONTROL=1 moves the directory instead.
"""
import pathlib
import shutil
import tempfile

from backup_helpers import run_restore
from cluster import Cluster, IS_CONTROL, run_case


def list_files(directory):
    return {(str(path), path.stat().st_mtime_ns) for path in pathlib.Path(directory).rglob("*")}


def insert_and_upload(cluster, row_id):
    cluster.connect("shop").execute("INSERT INTO item VALUES (%s)", [row_id])
    return cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})


def check():
    with tempfile.TemporaryDirectory() as directory:
        original, copy = directory + "/original", directory + "/copy"
        with Cluster("--query-nodes", "1", directory=original) as cluster:
            cluster.create_database("shop")
            cluster.connect("shop").execute("CREATE TABLE item (id int)")
            assert insert_and_upload(cluster, 1)[0] == 201
            cluster.connect("shop").execute("INSERT INTO item VALUES (2)")
        if IS_CONTROL:
            shutil.move(original, copy)
        else:
            shutil.copytree(original, copy)
            with Cluster("--query-nodes", "1", directory=original) as cluster:
                assert cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 204
        expected_files = list_files(original)
        try:
            with Cluster("--query-nodes", "1", directory=copy) as cluster:
                status, body = insert_and_upload(cluster, 3)
        except (RuntimeError, TimeoutError) as error:
            return f"the copy does not start: {error}"
        if changed_files := list_files(original) ^ expected_files:
            return f"the copy has changed files of the original: {sorted(changed_files)[:3]}"
        if status != 201:
            return f"a snapshot in the copy got {status}: {body}"
        with Cluster("--query-nodes", "1") as restored:
            exit_status, report, error = run_restore(restored, copy + "/backup")
            if exit_status or restored.connect("shop").execute("SELECT id FROM item ORDER BY id").fetchall() != [(1,), (2,), (3,)]:
                return f"the restore of the copy exited with {exit_status}, or lacks rows: {report} {error}"
    return None


run_case(check)
