"""A `backup restore` that outlasts the new cluster's restore window keeps the snapshots that it lists.

Promise (docs/backup.md: Restore a lost cluster): each database returns with its snapshots, or the command names what it lacks.

The window is 1 hour. The script advances the clocks of the nodes together by 61 minutes, between the copy of the snapshots and that of the rows.
CONTROL=1 advances them by 30 minutes.
"""
import glob
import os
import subprocess
import time

from backup_helpers import Minio, make_restore_command, wait_for_upload
from clock_offset import set_clock_offset
from cluster import BALTRADB, BASE_PORT, PASSWORD, Cluster, IS_CONTROL, run_case, wait_until
from store_proxy import StoreProxy

# A node looks for due collections once a minute.
COLLECTION_WAIT_SECONDS = 70


def check():
    with Minio(BASE_PORT + 95) as minio, StoreProxy(BASE_PORT + 96, BASE_PORT + 95) as proxy:
        with Cluster("--query-nodes", "1", "--backup-url", minio.get_url()) as cluster:
            cluster.create_database("shop")
            connection = cluster.connect("shop")
            connection.execute("CREATE TABLE item (id int PRIMARY KEY, body bytea); INSERT INTO item VALUES (0)")
            snapshot_id = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[1]["id"]
            connection.execute("INSERT INTO item VALUES (1, %s), (2, %s)", [os.urandom(4 << 20), os.urandom(4 << 20)])
            wait_for_upload(cluster)
        with Cluster("--query-nodes", "1", "--storage-flag=--restore-window=1h", "--query-flag=--restore-window=1h") as cluster:
            proxy.response_bytes_per_second = 64 << 10
            command = make_restore_command(cluster, minio.get_url(proxy.port), "--database", "shop")
            restore = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
            wait_until(lambda: glob.glob(f"{cluster.directory}/backup/clusters/*/archives/*") or restore.poll() is not None, 60, "the archive")
            time.sleep(1)
            set_clock_offset([node["pid"] for node in cluster.get_nodes()], 60 * (30 if IS_CONTROL else 61))
            time.sleep(COLLECTION_WAIT_SECONDS)
            proxy.response_bytes_per_second = float("inf")
            restore.communicate(timeout=120)
            if restore.returncode != 0:
                return None
            source = {"database": "shop", "snapshot_id": snapshot_id}
            status, body = cluster.call_admin("POST", "/v1/databases", {"name": "copy", "password": PASSWORD, "source": source})
            if status != 201:
                wait_for_upload(cluster)
                verification = subprocess.run([BALTRADB, "backup", "verify", "--data-dir", cluster.directory], capture_output=True, timeout=60)
                return f"`backup restore` exited with 0 and `backup verify` with {verification.returncode}, but the snapshot's clone gets {status}: {body['detail']}"
            assert cluster.connect("copy").execute("SELECT id FROM item").fetchall() == [(0,)]


run_case(check)
