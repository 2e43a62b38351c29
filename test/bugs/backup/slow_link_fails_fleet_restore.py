"""Promise: `backup restore` returns every database from a reachable store, and a repetition retries the failed ones.

Eight databases have 64 extents of 240 kB each, and the link from the store carries 2 MB/s, so those need 62 s. The command
requests all extents at once, and each request has 30 s. CONTROL=1 uses 8 MB/s.
"""
import concurrent.futures
import os
import time

from backup_helpers import Minio, run_restore, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from link_limiter import LinkLimiter

NAMES = [f"shop{index}" for index in range(8)]
EXTENT_COUNT, ATTEMPT_COUNT = 64, int(os.environ.get("ATTEMPT_COUNT", "2"))


def write_extents(cluster, name):
    cluster.create_database(name)
    with cluster.connect(name) as connection:
        connection.execute("CREATE TABLE image (id serial PRIMARY KEY, body bytea)")
        for _ in range(EXTENT_COUNT):
            connection.execute("INSERT INTO image (body) VALUES (%b)", [os.urandom(240_000)])
            # The snapshot only replaces the wait of 4 s for the next upload.
            assert cluster.call_admin("POST", f"/v1/databases/{name}/snapshots", {})[0] == 201


def check():
    with Minio(BASE_PORT + 95) as minio:
        with Cluster("--backup-url", minio.get_url()) as cluster, concurrent.futures.ThreadPoolExecutor(len(NAMES)) as pool:
            list(pool.map(lambda name: write_extents(cluster, name), NAMES))
            wait_for_upload(cluster)
        with LinkLimiter(BASE_PORT + 96, minio.port, limits_responses=True) as limiter, Cluster("--backup-url", minio.get_url()) as cluster:
            limiter.bytes_per_second = 8e6 if IS_CONTROL else 2e6
            for attempt in range(1, ATTEMPT_COUNT + 1):
                start_time = time.monotonic()
                exit_status, report, _ = run_restore(cluster, minio.get_url(limiter.port), "--skip-snapshots")
                failures = report.get("failures", {})
                print(f"attempt {attempt}: {len(failures)} failures after {time.monotonic() - start_time:.0f} s", *list(failures.values())[:1])
                if exit_status == 0:
                    assert all(cluster.connect(name).execute("SELECT count(*) FROM image").fetchone()[0] == EXTENT_COUNT for name in NAMES)
                    return None
            return f"{len(failures)} of {len(NAMES)} databases were not restored in {ATTEMPT_COUNT} attempts, although the store answered every request"


run_case(check)
