"""A clone of 100 MB uploads its first base image on a link of 100 kB/s, and gets one small commit every 5 s."""
import os
import time

from backup_helpers import Minio, get_timestamp, wait_for_upload
from cluster import BASE_PORT, IS_CONTROL, PASSWORD, Cluster, wait_until
from link_limiter import LinkLimiter

SIZE_MB, BYTES_PER_SECOND, SLOW_SECONDS = 100, 100_000, 780


def check_history_after_fault(inject_fault):
    """Calls inject_fault(store, cluster) after SLOW_SECONDS of the image, unless CONTROL=1, and then removes the limit of the link."""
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
        start_time = time.monotonic()
        cluster.call_admin("POST", "/v1/databases", {"name": "shop", "password": PASSWORD, "source": {"database": "source"}}, timeout=300)
        with cluster.connect("shop") as connection:
            connection.execute("INSERT INTO heartbeat VALUES (%s)", [time.time()])
            time.sleep(1)
            timestamp = get_timestamp()
            while time.monotonic() - start_time < SLOW_SECONDS:
                time.sleep(5)
                connection.execute("INSERT INTO heartbeat VALUES (%s)", [time.time()])
        if not IS_CONTROL:
            inject_fault(store, cluster)
        link.bytes_per_second = float("inf")
        wait_until(lambda: (cluster.call_admin("GET", "/v1/backup")[1].get("restorable_through") or "") > timestamp, 120, "the upload of the image")
        status, body = cluster.call_admin("POST", "/v1/databases", {"name": "past", "password": PASSWORD, "source": {"database": "shop", "timestamp": timestamp}}, timeout=180)
        if status != 201:
            return f"a clone of the time after the first commit got {status}: {body['detail']}"
        with cluster.connect("past") as connection:
            counts = connection.execute("SELECT (SELECT count(*) FROM file), (SELECT count(*) FROM heartbeat)").fetchone()
        return None if counts == (SIZE_MB * 4, 1) else f"the row counts of the clone are {counts}"
