"""Promise: a snapshot returns only once the backup has its commits, also after the cluster gets another store.

The cluster abandons its store for one that stops answering before the first image. A snapshot of an unchanged database gets 201, although
that store has no byte of it. The cluster is then lost. CONTROL=1 lets the store answer, and waits for the upload before the snapshot.

OUTAGE_SECONDS=800 keeps the cluster and resumes the store after that time. The snapshot then never becomes readable.
"""
import os
import signal
import time

from backup_helpers import Minio, run_restore, wait_for_upload
from cluster import BASE_PORT, PASSWORD, Cluster, IS_CONTROL, run_case
from store_proxy import StoreProxy
from store_change import set_store

OUTAGE_SECONDS = int(os.environ.get("OUTAGE_SECONDS", "0"))


def check():
    with Minio(BASE_PORT + 95) as minio, StoreProxy(BASE_PORT + 96, minio.port) as proxy:
        with Cluster() as cluster:
            cluster.create_database("shop")
            cluster.connect("shop").execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
            wait_for_upload(cluster)
            time.sleep(1)
            proxy.should_stall = lambda method, path: method == "PUT" and "/recent/" in path and not IS_CONTROL
            set_store(cluster, minio.get_url(proxy.port), "--abandon-former")
            if not IS_CONTROL:
                minio.process.send_signal(signal.SIGSTOP)
            proxy.should_stall = lambda method, path: False
            if IS_CONTROL:
                time.sleep(3)
                wait_for_upload(cluster)
            status, snapshot = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})
            if status == 503:
                return None
            assert status == 201, (status, snapshot)
            if OUTAGE_SECONDS:
                time.sleep(OUTAGE_SECONDS)
                minio.process.send_signal(signal.SIGCONT)
                wait_for_upload(cluster, 120)
                source = {"database": "shop", "snapshot_id": snapshot["id"]}
                status, body = cluster.call_admin("POST", "/v1/databases", {"name": "copy", "password": PASSWORD, "source": source})
                return None if status == 201 else f"a snapshot got 201 with the new --backup-url, but after the upload its clone gets {status}: {body['detail']}"
        minio.process.send_signal(signal.SIGCONT)
        with Cluster("--backup-url", minio.get_url()) as cluster:
            error = run_restore(cluster, minio.get_url(), "--database", "shop")[2]
            if cluster.call_admin("GET", "/v1/databases/shop")[0] != 200:
                return f"a snapshot got 201, but the cluster's store has nothing of the database: {error}"


run_case(check)
