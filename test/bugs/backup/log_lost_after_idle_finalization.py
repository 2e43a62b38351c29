"""Promise (docs/backup.md): `backup restore` reports the loss of a whole manifest log once the upgrade from 063643c6 is finalized.

A cluster of 063643c6 is upgraded, commits a row, and is finalized. It stays idle for 20 s, and is lost. The store then loses the logs that the
upgrade has started. The restore must return the row or exit with 1. Needs BALTRADB_VERSION_5. CONTROL=1 writes to another database after the finalization.
"""
import os
import pathlib
import subprocess
import time

from backup_helpers import get_restorable_time, run_restore, wait_for_upload
from cluster import BALTRADB, Cluster, IS_CONTROL, run_case, wait_until

FLAGS = ("--query-nodes", "1", "--storage-nodes", "1", "--ranges-per-node=-1")


def list_manifest_objects(store):
    return {path for pattern in ("manifests/*/*", "manifest-logs/*") for path in store.glob("clusters/*/" + pattern)}


def check():
    with Cluster(*FLAGS, binary=os.environ["BALTRADB_VERSION_5"]) as cluster:
        store = pathlib.Path(cluster.directory, "backup")
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE item AS SELECT 1 AS id")
        wait_for_upload(cluster)
        wait_until(lambda: get_restorable_time(cluster), 60, "restorable_through")
        cluster.kill_all()
        earlier_objects, cluster.binary = list_manifest_objects(store), BALTRADB
        cluster.start()
        cluster.connect("shop").execute("INSERT INTO item VALUES (2)")
        wait_for_upload(cluster)
        wait_until(lambda: get_restorable_time(cluster), 60, "restorable_through")
        subprocess.run([BALTRADB, "upgrade", "finalize", "--data-dir", cluster.directory], check=True, capture_output=True, timeout=60)
        if IS_CONTROL:
            cluster.create_database("blog")
        time.sleep(20)
        cluster.kill_all()
        for path in list_manifest_objects(store) - earlier_objects:
            path.unlink()
        with Cluster(*FLAGS) as restored:
            if run_restore(restored, str(store))[0] == 0 and (row_count := restored.connect("shop").execute("TABLE item").rowcount) != 2:
                return f"`backup restore` exited with 0, and returned {row_count=}, expected 2"
    return None


run_case(check)
