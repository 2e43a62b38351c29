"""Without any fault, clones lose their history if their first base images fit in the upload's buffer and take 13 minutes. Takes 15 minutes.

Promise: docs/restore.md: any moment of the restore window. docs/backup.md: a first image may take half of the restore window, and keeps the changes of that time.

Four clones of 15 MB upload their first images on a link of 70 kB/s, and each gets one small commit every 5 s.

Cause: the S3 writer accepts the whole image at once. Nothing spooled the changes during image.finish, which uploads it, and the change log expired.

CONTROL=1 removes the limit of the link after 4 minutes.
"""
import concurrent.futures
import os
import time

from backup_helpers import Minio, get_timestamp, wait_for_upload
from cluster import BASE_PORT, IS_CONTROL, PASSWORD, Cluster, run_case, wait_until
from link_limiter import LinkLimiter

NAMES = [f"shop{index}" for index in range(4)]
SIZE_MB, BYTES_PER_SECOND, SLOW_SECONDS = 15, 70_000, 240 if IS_CONTROL else 780


def create_clone(cluster, name, source):
    return cluster.call_admin("POST", "/v1/databases", {"name": name, "password": PASSWORD, "source": source}, timeout=300)


def check():
    with (concurrent.futures.ThreadPoolExecutor(len(NAMES)) as executor, Minio(BASE_PORT + 190) as store, LinkLimiter(BASE_PORT + 191, store.port) as link,
          Cluster("--backup-url", store.get_url(link.port), "--node-cpus", "1", "--storage-nodes", "1", "--query-nodes", "1") as cluster):
        cluster.create_database("source")
        with cluster.connect("source") as connection:
            connection.execute("CREATE TABLE file (content bytea); CREATE TABLE heartbeat (sent_time float8)")
            for _ in range(SIZE_MB * 4):
                connection.execute("INSERT INTO file VALUES (%b)", [os.urandom(250_000)])
        wait_for_upload(cluster)
        link.bytes_per_second, start_time = BYTES_PER_SECOND, time.monotonic()
        assert {status for status, _ in executor.map(lambda name: create_clone(cluster, name, {"database": "source"}), NAMES)} == {201}
        connections, timestamp = [cluster.connect(name) for name in NAMES], None
        while time.monotonic() - start_time < SLOW_SECONDS:
            for connection in connections:
                connection.execute("INSERT INTO heartbeat VALUES (%s)", [time.time()])
            time.sleep(5)
            timestamp = timestamp or get_timestamp()
        link.bytes_per_second = float("inf")
        wait_until(lambda: (cluster.call_admin("GET", "/v1/backup")[1].get("restorable_through") or "") > timestamp, 120, "the upload of the images")
        results = {name: create_clone(cluster, f"past_{name}", {"database": name, "timestamp": timestamp}) for name in NAMES}
        return "; ".join(f"a clone of {name} after its first commit got {status}: {body['detail']}" for name, (status, body) in results.items() if status != 201)


run_case(check)
