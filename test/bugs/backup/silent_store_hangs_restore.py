"""Promise: while the store is unreachable, a restore to the past gets 503.

If the chain has an extent above 256 KiB, its read has no timeout, so the request waits for up to one hour for a store that
does not answer. CONTROL=1 uses a small database, whose restore gets 503 after 30 s.
"""
import os
import signal
import time

from backup_helpers import Minio, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", "50"))


def check():
    with Minio(BASE_PORT + 95) as minio, Cluster("--backup-url", minio.get_url()) as cluster:
        cluster.create_database("template")
        with cluster.connect("template") as connection:
            connection.execute("CREATE TABLE item (id int PRIMARY KEY, body text)")
            connection.execute("INSERT INTO item SELECT g, md5(g::text) FROM generate_series(1, %s) g", [10 if IS_CONTROL else 15000])
        cluster.create_database("shop", source={"database": "template"})
        status, snapshot = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})
        assert status == 201, (status, snapshot)
        wait_for_upload(cluster)
        minio.process.send_signal(signal.SIGSTOP)
        start_time = time.monotonic()
        try:
            status, body = cluster.call_admin("POST", "/v1/databases/shop/restore", {"snapshot_id": snapshot["id"]}, timeout=TIMEOUT_SECONDS)
        except TimeoutError:
            return f"the restore got no answer within {TIMEOUT_SECONDS} s of a paused store, expected 503"
        print(f"status {status} after {time.monotonic() - start_time:.1f} s")
        if status != 503:
            return f"the restore got {status} {body}, expected 503"


run_case(check)
