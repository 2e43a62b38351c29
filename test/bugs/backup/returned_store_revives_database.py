"""Promise: no fleet restore returns a database whose deletion was confirmed.

All nodes restart while the backup directory is not mounted, as after a power failure in which the file server starts last. A deletion gets 204.
The directory is then mounted. The cluster uploads every live database again and reports no lag, but not the tombstone.
CONTROL=1 mounts the directory before the deletion.
"""
import os
import tempfile
import time

from backup_helpers import run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case


def check():
    with tempfile.TemporaryDirectory(prefix="baltradb-case-") as root:
        store, volume = os.path.join(root, "store"), os.path.join(root, "volume")

        def mount_store():
            os.rename(store, os.path.join(root, "mount_point"))
            os.rename(volume, store)
            time.sleep(10)
            wait_for_upload(cluster)

        with Cluster("--backup-url", store) as cluster:
            for name in ("shop", "blog"):
                cluster.create_database(name)
                cluster.connect(name).execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
            wait_for_upload(cluster)
            cluster.kill_all()
            os.rename(store, volume)
            os.mkdir(store)
            cluster.start()
            time.sleep(6)
            if IS_CONTROL:
                mount_store()
            status = cluster.call_admin("DELETE", "/v1/databases/shop")[0]
            cluster.connect("blog").execute("INSERT INTO item VALUES (2)")
            snapshot_status, snapshot = cluster.call_admin("POST", "/v1/databases/blog/snapshots", {})
            cluster.connect("blog").execute("INSERT INTO item VALUES (3)")
            time.sleep(6)
            if not IS_CONTROL:
                mount_store()
            statuses = [status, cluster.call_admin("GET", "/v1/databases/shop")[0], cluster.call_admin("DELETE", "/v1/databases/shop")[0]]
            if snapshot_status == 201:
                print("clone of the snapshot:", cluster.call_admin("POST", "/v1/databases", {"name": "copy", "source": {"database": "blog", "snapshot_id": snapshot["id"]}}))
        with Cluster("--backup-url", store) as cluster:
            print(run_restore(cluster, store), cluster.connect("blog").execute("TABLE item").fetchall())
            if cluster.call_admin("GET", "/v1/databases/shop")[0] == 200:
                return f"DELETE, and GET and DELETE after the mount, got {statuses}, but backup restore returns the rows {cluster.connect('shop').execute('TABLE item').fetchall()}"


run_case(check)
