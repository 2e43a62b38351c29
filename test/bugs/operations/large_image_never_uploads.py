"""The first base image of an idle clone is uploaded once, also if that takes over 15 minutes. Takes 24 minutes.

A clone of 100 MB on a link of 100 kB/s stands for one of 10 GB at 10 MB/s. CONTROL=1 clones 30 MB on the same link.
"""
import os
import time

from backup_helpers import Minio, get_backup_metrics, run_restore, wait_for_upload
from cluster import BASE_PORT, IS_CONTROL, LARGE_BUDGET, PASSWORD, Cluster, run_case
from link_limiter import LinkLimiter

SIZE_MB, BYTES_PER_SECOND = 30 if IS_CONTROL else 100, 100_000


def check():
    with Minio(BASE_PORT + 190) as store, LinkLimiter(BASE_PORT + 191, store.port) as link:
        with Cluster("--backup-url", store.get_url(link.port), "--node-cpus", "1") as cluster:
            cluster.create_database("source")
            with cluster.connect("source") as connection:
                connection.execute("create table file (id int primary key, content bytea)")
                for row_id in range(SIZE_MB * 4):
                    connection.execute("insert into file values (%s, %b)", [row_id, os.urandom(250_000)])
            wait_for_upload(cluster)
            cluster.call_admin("POST", "/v1/databases/source/snapshots", {})
            link.bytes_per_second = BYTES_PER_SECOND
            # The request waits up to 120 s for the upload of the image, which counts toward the allowed time.
            start_time = time.monotonic()
            status, body = cluster.call_admin("POST", "/v1/databases", {"name": "shop", "password": PASSWORD, "budget": LARGE_BUDGET, "source": {"database": "source"}}, timeout=180)
            if status != 201:
                return f"the clone got {status}: {body}"
            cluster.call_admin("DELETE", "/v1/databases/source")
            transfer_seconds, start_bytes = SIZE_MB * 1e6 / BYTES_PER_SECOND, link.forwarded_bytes
            time.sleep(1.4 * transfer_seconds - (time.monotonic() - start_time))
            lag, failure_count = max(get_backup_metrics(cluster, "lag_seconds")), sum(get_backup_metrics(cluster, "failures_total"))
        with Cluster("--backup-url", store.get_url(), base_port=BASE_PORT + 100) as target:
            status, _, _ = run_restore(target, store.get_url())
            if target.call_admin("GET", "/v1/databases/shop")[0] != 200:
                return (f"after {(link.forwarded_bytes - start_bytes) / 1e6:.0f} MB of requests for {SIZE_MB} MB, backup restore exits with {status} "
                        f"and omits the database; lag_seconds is {lag:.0f}, failures_total {failure_count:.0f}")


run_case(check)
