"""`backup restore --target-backup-url` writes snapshots to the new store after a concurrent `backup set-store`.

Promise (docs/backup.md: Restore a lost cluster): each database returns with its snapshots, or the command names what it lacks.

CONTROL=1 omits --target-backup-url.
"""
import os
import subprocess
import tempfile
import threading

from backup_helpers import Minio, make_restore_command, wait_for_upload
from cluster import BALTRADB, BASE_PORT, PASSWORD, Cluster, IS_CONTROL, run_case
from store_proxy import StoreProxy


def check():
    with Minio(BASE_PORT + 95) as minio, StoreProxy(BASE_PORT + 96, BASE_PORT + 95) as proxy, tempfile.TemporaryDirectory(prefix="baltradb-case-") as directory:
        with Cluster("--query-nodes", "1", "--backup-url", minio.get_url()) as cluster:
            cluster.create_database("shop")
            cluster.connect("shop").execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
            snapshot_id = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[1]["id"]
            wait_for_upload(cluster)
        former_store, former_alias, store = (os.path.join(directory, name) for name in ("former", "mount", "current"))
        os.mkdir(former_store)
        os.mkdir(store)
        os.symlink(former_store, former_alias)
        has_started, is_store_changed = threading.Event(), threading.Event()

        def delay_manifest_read(method, path):
            """Stands for the restores of other databases, which take as long as the change of the store."""
            if method == "GET" and "/manifests/" in path:
                has_started.set()
                is_store_changed.wait(60)
            return False

        with Cluster("--query-nodes", "1", "--backup-url", former_store) as cluster:
            wait_for_upload(cluster)
            proxy.should_stall = delay_manifest_read
            flags = [] if IS_CONTROL else ["--target-backup-url", former_alias]
            restore = subprocess.Popen(make_restore_command(cluster, minio.get_url(proxy.port), "--database", "shop", *flags), stdout=subprocess.PIPE, stderr=subprocess.PIPE)
            assert has_started.wait(60), "the restore has not read the manifest within 60 s"
            subprocess.run([BALTRADB, "backup", "set-store", store, "--data-dir", cluster.directory], check=True, capture_output=True, timeout=60)
            is_store_changed.set()
            output = restore.communicate(timeout=120)
            if restore.returncode != 0:
                assert not IS_CONTROL, output
                return None
            source = {"database": "shop", "snapshot_id": snapshot_id}
            status, body = cluster.call_admin("POST", "/v1/databases", {"name": "copy", "password": PASSWORD, "source": source})
            if status != 201:
                return f"`backup restore` and `backup set-store` exited with 0, but the snapshot's clone gets {status}: {body['detail']}"
            assert cluster.connect("copy").execute("TABLE item").fetchall() == [(1,)]


run_case(check)
