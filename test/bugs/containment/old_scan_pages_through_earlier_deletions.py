"""A scan of 11 rows at an old snapshot takes few storage requests, although 300,000 other rows were deleted before that snapshot.

Promise: docs/guarantees.md, section 4: a database under its budget keeps a bounded latency.
With CONTROL=1, no row is deleted after the snapshot.
"""
import re
import time
import urllib.request

from cluster import IS_CONTROL, Cluster, run_case

BATCH_COUNT, BATCH_ROW_COUNT, MAX_REQUEST_COUNT = 10, 30_000, 300


def count_storage_requests(cluster):
    request = urllib.request.Request(cluster.info["admin_urls"][0] + "/metrics", headers={"Authorization": "Bearer " + cluster.info["admin_token"]})
    text = urllib.request.urlopen(request, timeout=10).read().decode()
    return int(float(re.search(r"^baltradb_kv_request_duration_seconds_count (\S+)$", text, re.M).group(1)))


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        worker, reader = cluster.connect("shop"), cluster.connect("shop")
        worker.execute("CREATE TABLE job (id bigserial PRIMARY KEY)")
        for _ in range(BATCH_COUNT):
            worker.execute(f"INSERT INTO job SELECT FROM generate_series(1, {BATCH_ROW_COUNT})")
            worker.execute("DELETE FROM job")
        worker.execute("INSERT INTO job SELECT FROM generate_series(1, 11)")
        reader.execute("BEGIN READ ONLY")
        job_ids = reader.execute("SELECT id FROM job").fetchall()
        if not IS_CONTROL:
            worker.execute("DELETE FROM job WHERE id = %s", job_ids[0])
        time.sleep(5)
        initial_count = count_storage_requests(cluster)
        assert reader.execute("SELECT id FROM job").fetchall() == job_ids
        request_count = count_storage_requests(cluster) - initial_count
        if request_count > MAX_REQUEST_COUNT:
            return f"a scan of {len(job_ids)} rows took {request_count} storage requests, expected at most {MAX_REQUEST_COUNT}"
        return None


run_case(check)
