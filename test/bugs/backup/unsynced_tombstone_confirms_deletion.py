"""Promise: a 404 confirms a deletion, and no fleet restore then brings the database back.

The store is a directory on a disk whose flushes take 0.3 s. While a DELETE waits for the sync of the directory `deleted`, a GET
finds the tombstone's file and answers 404. The power then fails, and the cluster is lost. Needs root and /dev/fuse.
CONTROL=1 sends the GET after the 204 of the DELETE.
"""
import os
import tempfile
import threading

from backup_helpers import run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case, wait_until
from volatile_disk import mount_disk, mount_image


def check():
    with tempfile.TemporaryDirectory() as directory:
        with mount_disk(directory + "/before") as disk, Cluster("--backup-url", directory + "/before/store") as cluster:
            for name in ("shop", "blog"):
                cluster.create_database(name)
                cluster.connect(name).execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
            wait_for_upload(cluster)
            disk.flush_delay.value = 0.3
            deletion_thread = threading.Thread(target=cluster.call_admin, args=("DELETE", "/v1/databases/shop"))
            deletion_thread.start()
            if IS_CONTROL:
                deletion_thread.join()
            else:
                wait_until(lambda: os.path.isdir(directory + "/before/store/deleted") and
                           any(not name.endswith(".tmp") for name in os.listdir(directory + "/before/store/deleted")), description="the tombstone's file")
            assert cluster.call_admin("GET", "/v1/databases/shop", query_index=1)[0] == 404
            durable_data = disk.copy_durable_data()
            deletion_thread.join()
        with open(directory + "/after.img", "wb") as image:
            image.write(durable_data)
        store = directory + "/after/store"
        with mount_image(directory + "/after.img", directory + "/after"), Cluster("--backup-url", store) as cluster:
            exit_status = run_restore(cluster, store)[0]
            assert cluster.connect("blog").execute("TABLE item").fetchall() == [(1,)]
            if cluster.call_admin("GET", "/v1/databases/shop")[0] == 200:
                rows = cluster.connect("shop").execute("TABLE item").fetchall()
                return f"GET had confirmed the deletion with 404, but after a power failure `backup restore` (exit status {exit_status}) returned the database with {rows}"


run_case(check)
