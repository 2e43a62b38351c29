"""Promise: the backlog is uploaded if the store is reachable.

The link to the store carries 400 kB/s. Five databases of one node get 3.4 MB each, once, and a sixth gets one row. That is 43 s
of upload, but their shared object has 30 s, and each retry is the same object. CONTROL=1 writes to three databases, which fits.
"""
import os
import time

from backup_helpers import Minio, get_backup_metrics, run_restore, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from link_limiter import LinkLimiter

OBSERVATION_SECONDS = int(os.environ.get("OBSERVATION_SECONDS", "150"))
NAMES = [f"shop{index}" for index in range(3 if IS_CONTROL else 5)]


def check():
    with Minio(BASE_PORT + 95) as minio:
        # These flags keep all databases in one range, and so on one leader.
        with LinkLimiter(BASE_PORT + 96, minio.port) as limiter, \
                Cluster("--backup-url", minio.get_url(limiter.port), "--ranges-per-node=-1", "--hot-ru-per-second", "1000000000") as cluster:
            connections = {}
            for name in ["small", *NAMES]:
                cluster.create_database(name)
                connections[name] = cluster.connect(name)
                connections[name].execute("CREATE TABLE image (id serial PRIMARY KEY, body bytea)")
            wait_for_upload(cluster)
            limiter.bytes_per_second, limiter.forwarded_bytes = 400_000, 0
            connections["small"].execute("INSERT INTO image (body) VALUES ('')")
            for name in NAMES:
                connections[name].execute("INSERT INTO image (body) VALUES (%b)", [os.urandom(3_400_000)])
            start_time = time.monotonic()
            try:
                wait_for_upload(cluster, OBSERVATION_SECONDS)
            except TimeoutError:
                pass
            summary = (f"after {time.monotonic() - start_time:.0f} s, {limiter.forwarded_bytes / 1e6:.0f} MB of requests and "
                       f"{sum(get_backup_metrics(cluster, 'failures_total')):.0f} failures")
            print(summary)
        with Cluster("--backup-url", minio.get_url()) as cluster:
            run_restore(cluster, minio.get_url())
            stale_names = [name for name in ["small", *NAMES] if cluster.connect(name).execute("SELECT count(*) FROM image").fetchone()[0] != 1]
            if stale_names:
                return f"{summary}, the backup lacks the only commit of {stale_names}"


run_case(check)
