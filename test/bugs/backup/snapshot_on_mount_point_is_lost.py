"""Promise: an acknowledged snapshot can be restored.

All nodes restart while the backup directory is not mounted, and take the empty mount point for a new store. A snapshot gets 201, and its
objects are hidden when the directory is mounted. CONTROL=1 mounts the directory before the snapshot.
"""
import os
import tempfile
import time

from backup_helpers import wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case


def check():
    with tempfile.TemporaryDirectory(prefix="baltradb-case-") as root, Cluster("--backup-url", os.path.join(root, "store")) as cluster:
        store, volume = os.path.join(root, "store"), os.path.join(root, "volume")

        def mount_store():
            os.rename(store, os.path.join(root, "mount_point"))
            os.rename(volume, store)
            time.sleep(10)
            wait_for_upload(cluster)

        cluster.create_database("blog")
        cluster.connect("blog").execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
        wait_for_upload(cluster)
        cluster.kill_all()
        os.rename(store, volume)
        os.mkdir(store)
        cluster.start()
        time.sleep(6)
        if IS_CONTROL:
            mount_store()
        cluster.connect("blog").execute("INSERT INTO item VALUES (2)")
        status, snapshot = cluster.call_admin("POST", "/v1/databases/blog/snapshots", {})
        if status != 201:
            return f"the snapshot got {status}" if IS_CONTROL else None
        cluster.connect("blog").execute("INSERT INTO item VALUES (3)")
        wait_for_upload(cluster)
        if not IS_CONTROL:
            mount_store()
        status, body = cluster.call_admin("POST", "/v1/databases", {"name": "copy", "source": {"database": "blog", "snapshot_id": snapshot["id"]}})
        if status != 201:
            return f"the snapshot got 201, and its clone {status}: {body['detail']}"


run_case(check)
