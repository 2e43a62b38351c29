"""`backup restore` from a complete copy of the store must not silently omit a database that only a drill has deleted.

docs/backup.md: if the deleting cluster was restored from the source and the source has later changes, the database fails until
--ignore-deletions-in names that cluster. The trigger is a copy that sets new modification times, as `cp -r` and `aws s3 sync` do.
"""
import os
import shutil
import tempfile
import time

from backup_helpers import run_restore, wait_for_upload
from cluster import BASE_PORT, IS_CONTROL, Cluster, run_case


def check_restore_from_copy():
    with tempfile.TemporaryDirectory() as directory:
        store, copied_store = os.path.join(directory, "store"), os.path.join(directory, "copy")
        with Cluster("--backup-url", store) as production:
            for name in ("shop", "blog"):
                production.create_database(name)
                production.connect(name).execute("CREATE TABLE orders AS SELECT 1 AS id")
            wait_for_upload(production)
            source_id, = os.listdir(os.path.join(store, "clusters"))
            with Cluster("--backup-url", store, base_port=BASE_PORT + 100) as drill:
                assert run_restore(drill, store)[0] == 0
                assert drill.call_admin("DELETE", "/v1/databases/shop")[0] == 204
            time.sleep(0.1)
            production.connect("shop").execute("INSERT INTO orders VALUES (2)")
            wait_for_upload(production)
        shutil.copytree(store, copied_store, copy_function=shutil.copy2 if IS_CONTROL else shutil.copy)
        with Cluster("--backup-url", copied_store) as replacement:
            exit_status, report, error = run_restore(replacement, copied_store, "--source-cluster", source_id)
            print(exit_status, report, error)
            if exit_status == 0 and replacement.call_admin("GET", "/v1/databases/shop")[0] != 200:
                return "backup restore exited with 0 without shop, which production has written after the drill's deletion"
    return None


run_case(check_restore_from_copy)
