"""Promise: a deletion that is acknowledged is final through `backup restore`.

A directory store is moved to a volume that is mounted over the original files. The volume is unmounted, and a DELETE arrives before the
next round of an uploader, so it gets 204 with its tombstone in the original. After the volume is mounted again, no node uploads that
tombstone, and `backup restore` creates the database. Needs root for the bind mount. CONTROL=1 keeps the volume mounted.
"""
import os
import shutil
import subprocess
import tempfile
import time

from backup_helpers import run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case
from helpers import enter_mount_namespace, wait_until_replicated


def check():
    enter_mount_namespace()
    with tempfile.TemporaryDirectory() as directory:
        store, volume = os.path.join(directory, "store"), os.path.join(directory, "volume")
        try:
            with Cluster("--query-nodes", "1", "--backup-url", store) as cluster:
                wait_until_replicated(cluster)
                cluster.create_database("shop")
                cluster.connect("shop").execute("CREATE TABLE item AS SELECT 1 AS id")
                wait_for_upload(cluster)
                time.sleep(3)
                shutil.copytree(store, volume)
                subprocess.run(["mount", "--bind", volume, store], check=True)
                time.sleep(6)
                if not IS_CONTROL:
                    subprocess.run(["umount", "--lazy", store], check=True)
                status = cluster.call_admin("DELETE", "/v1/databases/shop")[0]
                time.sleep(6)
                if not IS_CONTROL:
                    subprocess.run(["mount", "--bind", volume, store], check=True)
                time.sleep(12)
            with Cluster("--query-nodes", "1") as new_cluster:
                exit_status, report, _ = run_restore(new_cluster, volume)
                print("DELETE gave", status, report)
                if new_cluster.call_admin("GET", "/v1/databases/shop")[0] == 200:
                    rows = new_cluster.connect("shop").execute("TABLE item").fetchall()
                    return f"DELETE gave {status}, `backup restore` exited with {exit_status}, and the deleted database returns {rows}"
        finally:
            subprocess.run(["umount", "--lazy", store], capture_output=True)


run_case(check)
