"""Promise: a database under its budget keeps bounded latency whatever its neighbors do.

The link to a healthy store carries 8 Mbit/s. Forty databases each store one row of 800 kB at the same time. Twelve others each insert
5 small rows a second, and their commits wait for the backup of those rows. All have the default budget. CONTROL=1 leaves out the large rows.
"""
import concurrent.futures
import os
import time

from backup_helpers import Minio, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from link_limiter import LinkLimiter

NAMES, DURATION_SECONDS, MAX_LATENCY_SECONDS = [f"shop{index}" for index in range(12)], 45, 3
NEIGHBOR_NAMES = [f"gallery{index}" for index in range(40)]


def measure_max_latency(cluster, name):
    connection, end_time, max_latency = cluster.connect(name), time.monotonic() + DURATION_SECONDS, 0
    while (start_time := time.monotonic()) < end_time:
        connection.execute("INSERT INTO item VALUES (gen_random_uuid())")
        max_latency = max(max_latency, time.monotonic() - start_time)
        time.sleep(0.2)
    return round(max_latency, 2)


def check():
    with Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as link:
        with Cluster("--backup-url", minio.get_url(link.port)) as cluster:
            for name in NAMES + NEIGHBOR_NAMES:
                cluster.create_database(name, budget={})
                cluster.connect(name).execute("CREATE TABLE item (id uuid PRIMARY KEY, content bytea)")
            wait_for_upload(cluster)
            link.bytes_per_second = 1e6
            with concurrent.futures.ThreadPoolExecutor(len(NAMES)) as pool:
                results = pool.map(lambda name: measure_max_latency(cluster, name), NAMES)
                for name in [] if IS_CONTROL else NEIGHBOR_NAMES:
                    cluster.connect(name).execute("INSERT INTO item VALUES (gen_random_uuid(), %b)", [os.urandom(800_000)])
                latencies = dict(zip(NAMES, results))
            print(latencies)
            if stalled := {name: latency for name, latency in latencies.items() if latency > MAX_LATENCY_SECONDS}:
                return f"{len(stalled)} of {len(NAMES)} small databases had an INSERT above {MAX_LATENCY_SECONDS} s: {stalled}"


run_case(check)
