"""Promise: a store that does not take uploads stops no commit.

The store answers reads, and leaves every PUT unanswered for 45 s, as with a frozen or hung volume. Three small databases each insert
10 rows a second. CONTROL=1 leaves the store healthy.
"""
import concurrent.futures
import time

import psycopg

from backup_helpers import Minio, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from store_proxy import StoreProxy

NAMES, DURATION_SECONDS, MAX_LATENCY_SECONDS = ["shop", "blog", "wiki"], 45, 5


def measure_inserts(cluster, name):
    connection, end_time, max_latency, errors = cluster.connect(name), time.monotonic() + DURATION_SECONDS, 0, []
    while (start_time := time.monotonic()) < end_time:
        try:
            connection.execute("INSERT INTO item VALUES (gen_random_uuid())")
        except psycopg.Error as error:
            errors.append(error.sqlstate)
        max_latency = max(max_latency, time.monotonic() - start_time)
        time.sleep(0.1)
    return round(max_latency, 2), errors


def check():
    with Minio(BASE_PORT + 95) as minio, StoreProxy(BASE_PORT + 96, minio.port) as proxy:
        with Cluster("--backup-url", minio.get_url(proxy.port)) as cluster:
            for name in NAMES:
                cluster.create_database(name, budget={})
                cluster.connect(name).execute("CREATE TABLE item (id uuid PRIMARY KEY)")
            wait_for_upload(cluster)
            proxy.should_stall = lambda method, path: method == "PUT" and not IS_CONTROL
            with concurrent.futures.ThreadPoolExecutor() as pool:
                results = dict(zip(NAMES, pool.map(lambda name: measure_inserts(cluster, name), NAMES)))
            print(results)
            if any(latency > MAX_LATENCY_SECONDS or errors for latency, errors in results.values()):
                return f"longest INSERT in seconds, and errors, by database: {results}"


run_case(check)
