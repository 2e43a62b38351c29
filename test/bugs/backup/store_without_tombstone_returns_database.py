"""Promise: a deleted database never returns data again.

The operator copies a store with its identity but without its tombstones, against docs/backup.md, and restores the copy. CONTROL=1 copies everything.
"""
import os
import shutil
import tempfile

from backup_helpers import run_restore
from cluster import Cluster, IS_CONTROL, run_case


def check():
    with tempfile.TemporaryDirectory() as directory:
        store, copied_store = os.path.join(directory, "store"), os.path.join(directory, "copy")
        with Cluster("--query-nodes", "1", "--backup-url", store) as cluster:
            cluster.create_database("shop")
            assert cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201
            assert cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 204
        shutil.copytree(store, copied_store, ignore=None if IS_CONTROL else shutil.ignore_patterns("deleted", "deletion-times"))
        with Cluster("--query-nodes", "1") as cluster:
            exit_status = run_restore(cluster, copied_store)[0]
            if cluster.call_admin("GET", "/v1/databases/shop")[0] == 200:
                return f"`backup restore` exited with {exit_status}, and created the deleted database"


run_case(check)
