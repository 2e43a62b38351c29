"""A clone whose first base image takes over 10 minutes keeps its history of that time. Takes 18 minutes.

A clone of 130 MB on a link of 60 kB/s stands for one of 100 GB at 50 MB/s. It gets one small commit every 5 s. After 16 minutes the link is unlimited. Once the backup has caught up,
a clone of a time 3 minutes after its creation must succeed.

Promise: docs/restore.md: any moment of the restore window; docs/backup.md: only an outage of over 10 minutes leaves a gap.
CONTROL=1 clones 5 MB.
"""
import os
import time

from backup_helpers import Minio, get_backup_metrics, get_timestamp, wait_for_upload
from cluster import BASE_PORT, IS_CONTROL, PASSWORD, Cluster, run_case
from link_limiter import LinkLimiter

SLOW_SECONDS = 960
SIZE_MB, BYTES_PER_SECOND = 5 if IS_CONTROL else 130, 60_000


def check():
    with (Minio(BASE_PORT + 190) as store, LinkLimiter(BASE_PORT + 191, store.port) as link,
          Cluster("--backup-url", store.get_url(link.port), "--node-cpus", "1", "--storage-nodes", "1", "--query-nodes", "1") as cluster):
        cluster.create_database("source")
        with cluster.connect("source") as connection:
            connection.execute("CREATE TABLE file (id int PRIMARY KEY, content bytea); CREATE TABLE heartbeat (sent_time float8)")
            for row_id in range(SIZE_MB * 4):
                connection.execute("INSERT INTO file VALUES (%s, %b)", [row_id, os.urandom(250_000)])
        wait_for_upload(cluster)
        cluster.call_admin("POST", "/v1/databases/source/snapshots", {})
        link.bytes_per_second = BYTES_PER_SECOND
        start_time, start_bytes, timestamp = time.monotonic(), link.forwarded_bytes, None
        print("clone:", cluster.call_admin("POST", "/v1/databases", {"name": "shop", "password": PASSWORD, "source": {"database": "source"}}, timeout=300), flush=True)
        connection = cluster.connect("shop")
        while (elapsed := time.monotonic() - start_time) < SLOW_SECONDS + 120:
            connection.execute("INSERT INTO heartbeat VALUES (%s)", [time.time()])
            if elapsed > 180 and not timestamp:
                timestamp = get_timestamp()
            restorable_through = cluster.call_admin("GET", "/v1/backup")[1].get("restorable_through")
            gap_count, failure_count = (sum(get_backup_metrics(cluster, name)) for name in ("gaps_total", "failures_total"))
            print(f"{elapsed:.0f} s: {(link.forwarded_bytes - start_bytes) / 1e6:.0f} MB, {restorable_through=}, {gap_count=}, {failure_count=}", flush=True)
            if elapsed > SLOW_SECONDS:
                link.bytes_per_second = float("inf")
            if timestamp and (restorable_through or "") > timestamp:
                break
            time.sleep(5)
        link.bytes_per_second = float("inf")
        status, body = cluster.call_admin("POST", "/v1/databases", {"name": "past", "password": PASSWORD, "source": {"database": "shop", "timestamp": timestamp}}, timeout=120)
        if status != 201:
            return f"a clone of a time 3 minutes after the creation got {status} with a healthy store: {body['detail']}"
    return None


run_case(check)
