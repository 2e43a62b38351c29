"""The first base image of an idle clone is uploaded once, also if that takes over 15 minutes. Takes 24 minutes.

A clone of 100 MB on a link of 100 kB/s stands for one of 10 GB at 10 MB/s. CONTROL=1 clones 30 MB on the same link.
"""
import concurrent.futures
import os
import time

from backup_helpers import Minio, get_backup_metrics, run_restore, wait_for_upload
from cluster import BASE_PORT, IS_CONTROL, LARGE_BUDGET, PASSWORD, Cluster, run_case, wait_until
from link_limiter import LinkLimiter

SIZE_MB, BYTES_PER_SECOND = 30 if IS_CONTROL else 100, 100_000
# The request does not wait for the upload, which takes longer than MAX_UPLOAD_WAIT_SECONDS. RESPONSE_SECONDS covers the delivery of the response.
MAX_COPY_SECONDS, MAX_UPLOAD_WAIT_SECONDS, RESPONSE_SECONDS = 60, 120, 2


def check_clone_request(cluster: Cluster) -> str | None:
    """Requires a visible clone within MAX_COPY_SECONDS, and the response within MAX_UPLOAD_WAIT_SECONDS from then."""
    fields = {"name": "shop", "password": PASSWORD, "budget": LARGE_BUDGET, "source": {"database": "source"}}
    with concurrent.futures.ThreadPoolExecutor() as pool:
        response = pool.submit(cluster.call_admin, "POST", "/v1/databases", fields, timeout=MAX_COPY_SECONDS + MAX_UPLOAD_WAIT_SECONDS + RESPONSE_SECONDS)
        wait_until(lambda: response.done() or cluster.call_admin("GET", "/v1/databases/shop")[0] == 200, MAX_COPY_SECONDS, "visibility of the clone")
        visible_time = time.monotonic()
        status, body = response.result()
    wait_seconds = time.monotonic() - visible_time
    print(f"the request waited {wait_seconds:.1f} s for the upload", flush=True)
    if status != 201 or wait_seconds > MAX_UPLOAD_WAIT_SECONDS + RESPONSE_SECONDS:
        return f"the clone got {status} after a wait of {wait_seconds:.0f} s, expected 201 within {MAX_UPLOAD_WAIT_SECONDS} s: {body}"
    return None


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
            # The request's wait for the upload of the image counts toward the time that the image is allowed.
            start_time = time.monotonic()
            if violation := check_clone_request(cluster):
                return violation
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
