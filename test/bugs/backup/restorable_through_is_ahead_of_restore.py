"""Promise: a restore has every commit that was acknowledged by `restorable_through`.

Four databases commit without a pause, one of them large rows, behind a link of 1 MB/s and a backlog limit of 4 MiB. The leadership moves, and then the leader is paused.
The link is cut immediately after the next `restorable_through`, and the cluster is lost. CONTROL=1 keeps the leader.
"""
import contextlib
import datetime
import os
import signal
import threading
import time

import psycopg

from backup_helpers import Minio, get_backup_metrics, run_restore, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case, wait_until
from helpers import get_leader, transfer_leadership
from link_limiter import LinkLimiter

ROW_SIZES = {"shop": 10, "blog": 10, "wiki": 2000, "gallery": 1_500_000}


def insert_rows(connection, row_size, acknowledgment_times):
    with contextlib.suppress(psycopg.Error):
        while True:
            connection.execute("INSERT INTO item VALUES (%b)", [os.urandom(row_size)])
            acknowledgment_times.append(time.time())
            time.sleep(0.01)


def check():
    with Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as link:
        link.bytes_per_second, acknowledgment_times = 1e6, {name: [] for name in ROW_SIZES}
        with Cluster("--query-nodes", "1", "--backup-url", minio.get_url(link.port), "--storage-flag=--backup-backlog-limit=4MiB") as cluster:
            for name in ROW_SIZES:
                cluster.create_database(name)
                cluster.connect(name).execute("CREATE TABLE item (content bytea)")
            wait_for_upload(cluster)
            for name, row_size in ROW_SIZES.items():
                threading.Thread(target=insert_rows, args=(cluster.connect(name), row_size, acknowledgment_times[name]), daemon=True).start()
            start_time = time.time()
            for _ in range(0 if IS_CONTROL else 3):
                time.sleep(2)
                leader = get_leader(cluster, "shop")
                transfer_leadership(cluster, "shop", next(node for node in cluster.get_nodes("storage") if node is not leader))
            wait_until(lambda: min(get_backup_metrics(cluster, "restorable_through")) > start_time + 2, 60, "progress of the metric")
            metric_time = min(get_backup_metrics(cluster, "restorable_through"))
            if not IS_CONTROL:
                cluster.signal_node(get_leader(cluster, "shop"), signal.SIGSTOP)
            published = wait_until(lambda: cluster.call_admin("GET", "/v1/backup")[1].get("restorable_through"), 90, "restorable_through")
            link.bytes_per_second = 1
        restorable_time = max(metric_time, datetime.datetime.fromisoformat(published).timestamp())
        with Cluster("--query-nodes", "1") as restored:
            assert run_restore(restored, minio.get_url())[0] == 0
            for name, times in acknowledgment_times.items():
                expected_count = sum(acknowledgment_time <= restorable_time for acknowledgment_time in times)
                row_count = restored.connect(name).execute("SELECT count(*) FROM item").fetchone()[0]
                print(f"{name}: {expected_count} rows by restorable_through, {row_count} restored, {len(times)} acknowledged")
                if row_count < expected_count:
                    return f"{name} has {row_count} rows, but {expected_count} were acknowledged by restorable_through"


run_case(check)
