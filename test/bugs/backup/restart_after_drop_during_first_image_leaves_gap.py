"""A restart after 13 minutes of a clone's first base image loses the history of that time, if a large table was dropped in its third minute. Takes 15 minutes.

Promise: docs/restore.md: any moment of the restore window. docs/backup.md: a first image uploads a journal every 10 s, from which any node can start it again.

Cause: the journal's next part has all rows of the dropped table, and shares the link with the image. It takes longer than the change log lasts.

CONTROL=1 omits the DROP TABLE.
"""
import os
import time

from backup_helpers import Minio, get_timestamp, wait_for_upload
from cluster import BASE_PORT, IS_CONTROL, PASSWORD, Cluster, run_case, wait_until
from first_image_steps import BYTES_PER_SECOND, SIZE_MB
from link_limiter import LinkLimiter

DROP_SECONDS, RESTART_SECONDS = 150, 800


def check():
    with (Minio(BASE_PORT + 190) as store, LinkLimiter(BASE_PORT + 191, store.port) as link,
          Cluster("--backup-url", store.get_url(link.port), "--node-cpus", "1", "--storage-nodes", "1", "--query-nodes", "1") as cluster):
        cluster.create_database("source")
        with cluster.connect("source") as connection:
            connection.execute("CREATE TABLE file (id int PRIMARY KEY, content bytea); CREATE TABLE heartbeat (sent_time float8)")
            for row_id in range(SIZE_MB * 4):
                connection.execute("INSERT INTO file VALUES (%s, %b)", [row_id, os.urandom(250_000)])
        wait_for_upload(cluster)
        link.bytes_per_second, start_time = BYTES_PER_SECOND, time.monotonic()
        cluster.call_admin("POST", "/v1/databases", {"name": "shop", "password": PASSWORD, "source": {"database": "source"}}, timeout=300)
        with cluster.connect("shop") as connection:
            def insert_heartbeats(end_seconds):
                while time.monotonic() - start_time < end_seconds:
                    connection.execute("INSERT INTO heartbeat VALUES (%s)", [time.time()])
                    time.sleep(5)
            insert_heartbeats(DROP_SECONDS)
            timestamp = get_timestamp()
            time.sleep(1)
            if not IS_CONTROL:
                connection.execute("DROP TABLE file")
            insert_heartbeats(RESTART_SECONDS)
        cluster.kill_all()
        link.bytes_per_second = float("inf")
        cluster.start()
        wait_until(lambda: (cluster.call_admin("GET", "/v1/backup")[1].get("restorable_through") or "") > timestamp, 120, "the upload of the image")
        status, body = cluster.call_admin("POST", "/v1/databases", {"name": "past", "password": PASSWORD, "source": {"database": "shop", "timestamp": timestamp}}, timeout=180)
        if status != 201:
            return f"a clone of the time before the DROP TABLE got {status}: {body['detail']}"
        row_count = cluster.connect("past").execute("SELECT count(*) FROM file").fetchone()[0]
        return None if row_count == SIZE_MB * 4 else f"the clone has {row_count} rows"


run_case(check)
