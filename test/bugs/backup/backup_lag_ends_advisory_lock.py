"""Promise: the holder of an advisory lock keeps it while its query node and the storage nodes run.

Eight connections each hold an advisory lock, for which another waits. Their database imports 30 MB, and the link to the healthy store carries
8 Mbit/s. The commits that renew the leases wait for the backup. CONTROL=1 does not limit the link.
VARIANT=validation has no limit and no import, but one statement whose commit validates many reads; CONTROL=1 then lets it write no row.
"""
import contextlib
import os
import threading
import time

import psycopg

from backup_helpers import Minio, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from link_limiter import LinkLimiter

LOCK_COUNT, IS_VALIDATION = 8, os.environ.get("VARIANT") == "validation"
REPORT_SCHEMA = """
CREATE TABLE event (id int PRIMARY KEY, kind int);
INSERT INTO event SELECT g, 0 FROM generate_series(1, 1500000) g;
CREATE FUNCTION write_report(page_count int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  FOR counted_kind IN 1..250 LOOP PERFORM count(*) FROM event WHERE kind = counted_kind; END LOOP;
  INSERT INTO item (content) SELECT repeat('x', 300000)::bytea FROM generate_series(1, page_count);
END $$
"""


def wait_for_lock(connection, key, acquired_keys):
    with contextlib.suppress(psycopg.Error):
        connection.execute("SELECT pg_advisory_lock(%s)", [key])
        acquired_keys.append(key)


def write_data(connection):
    if IS_VALIDATION:
        connection.execute("SELECT write_report(%s)", [0 if IS_CONTROL else 4])
        return
    for _ in range(300):
        connection.execute("INSERT INTO item (content) VALUES (%b)", [os.urandom(100_000)])


def check():
    with Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as link:
        with Cluster("--backup-url", minio.get_url(link.port), "--storage-flag=--backup-backlog-limit=8MiB") as cluster:
            cluster.create_database("shop")
            writer = cluster.connect("shop")
            writer.execute("CREATE TABLE item (id serial PRIMARY KEY, content bytea); CREATE TABLE heartbeat (id serial PRIMARY KEY)")
            if IS_VALIDATION:
                writer.execute(REPORT_SCHEMA)
            wait_for_upload(cluster)
            if not IS_CONTROL and not IS_VALIDATION:
                link.bytes_per_second = 1e6
            holders, acquired_keys = [cluster.connect("shop") for _ in range(LOCK_COUNT)], []
            for key, holder in enumerate(holders):
                holder.execute("SELECT pg_advisory_lock(%s)", [key])
                threading.Thread(target=wait_for_lock, args=(cluster.connect("shop", 1), key, acquired_keys), daemon=True).start()
                # The renewals of the holders then have different phases.
                time.sleep(0.4)
            write_thread = threading.Thread(target=write_data, args=(cluster.connect("shop"),), daemon=True)
            write_thread.start()
            time.sleep(1)
            if IS_VALIDATION:
                writer.execute("INSERT INTO event VALUES (0, 0)")
            end_time, max_latency = time.monotonic() + 40, 0
            while (start_time := time.monotonic()) < end_time or write_thread.is_alive():
                writer.execute("INSERT INTO heartbeat DEFAULT VALUES")
                max_latency = max(max_latency, time.monotonic() - start_time)
                time.sleep(0.2)
            time.sleep(3)
            print(f"the longest INSERT took {max_latency:.1f} s")
            if acquired_keys:
                return f"{len(acquired_keys)} of {LOCK_COUNT} advisory locks went to a waiter, although no holder had released one and no node had failed"


run_case(check)
