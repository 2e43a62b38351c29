"""Promise: every acknowledged snapshot can be restored, also after a store outage above 10 minutes.

A snapshot that is requested before the database's gap is closed gets 201, but lies inside the gap. It is listed, and every
restore or clone of it gets 400.

By default, the gap comes from a cluster that gets its first store, which takes the same code path in seconds. The store is
paused for the first seconds, so that the request precedes the base image. OUTAGE_SECONDS=780 uses a real outage instead.
CONTROL=1 requests the snapshot once the backup has caught up.
"""
import os
import signal
import threading
import time

from backup_helpers import Minio, wait_for_upload
from cluster import BASE_PORT, PASSWORD, Cluster, IS_CONTROL, run_case

OUTAGE_SECONDS = int(os.environ.get("OUTAGE_SECONDS", "0"))


def check():
    with Minio(BASE_PORT + 95) as minio:
        store_flags = ["--backup-url", minio.get_url()]
        with Cluster(*(store_flags if OUTAGE_SECONDS else ["--storage-flag=--backup-url=", "--query-flag=--backup-url="])) as cluster:
            cluster.create_database("shop")
            cluster.connect("shop").execute("CREATE TABLE item (id int PRIMARY KEY)")
            wait_for_upload(cluster)
            minio.process.send_signal(signal.SIGSTOP)
            cluster.connect("shop").execute("INSERT INTO item VALUES (1)")
            if OUTAGE_SECONDS:
                time.sleep(OUTAGE_SECONDS)
            else:
                cluster.kill_all()
                cluster.flags = store_flags
                time.sleep(1)
                cluster.start()
            threading.Timer(0.5, minio.process.send_signal, [signal.SIGCONT]).start()
            if IS_CONTROL:
                time.sleep(2)
                wait_for_upload(cluster)
            status, snapshot = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})
            if status == 503:
                return None
            assert status == 201, (status, snapshot)
            wait_for_upload(cluster)
            source = {"database": "shop", "snapshot_id": snapshot["id"]}
            status, body = cluster.call_admin("POST", "/v1/databases", {"name": "copy", "password": PASSWORD, "source": source})
            if status != 201:
                return f"snapshot {snapshot['id']} got 201, but its clone gets {status}: {body['detail']}"
            if cluster.connect("copy").execute("TABLE item").fetchall() != [(1,)]:
                return "the clone of the snapshot lacks the row"


run_case(check)
