"""Finished HTTP requests with connection strings of 60 kB, valid or not, leave a query node within --memory (docs/guarantees.md).

The control sends the same bytes in another header.
"""
import concurrent.futures
import contextlib
import http.client
import json
import time

import psycopg

from cluster import IS_CONTROL, Cluster, run_case
from node_memory import get_resident_mib

MEMORY_MIB, PADDING, IDLE_SECONDS, NEIGHBOR_QUERY_COUNT = 512, "x" * 60_000, 10, 40
BODY = json.dumps({"query": "SELECT 1"}).encode()


def send_requests(address, urls):
    with contextlib.closing(http.client.HTTPConnection(address, timeout=60)) as connection:
        for url in urls:
            headers = {"Neon-Connection-String": url, "User-Agent": PADDING} if IS_CONTROL else {"Neon-Connection-String": url + PADDING}
            try:
                connection.request("POST", "/sql", BODY, headers)
                connection.getresponse().read()
            except (OSError, http.client.HTTPException):
                connection.close()


def count_neighbor_failures(cluster):
    failure_count = 0
    with cluster.connect("neighbor") as connection:
        for _ in range(NEIGHBOR_QUERY_COUNT):
            try:
                connection.execute("SELECT count(DISTINCT digest) FROM items")
            except psycopg.errors.InsufficientResources:
                failure_count += 1
    return failure_count


def find_violation(description, make_url, request_count, connection_count):
    """Measures the query node IDLE_SECONDS after the last connection has closed."""
    with Cluster("--query-nodes", "1", "--node-memory", f"{MEMORY_MIB}MiB") as cluster:
        cluster.create_database("shop", budget={})
        cluster.create_database("neighbor")
        cluster.connect("neighbor").execute("CREATE TABLE items AS SELECT md5(g::text) AS digest FROM generate_series(1, 50000) g")
        address, urls = cluster.info["admin_urls"][0].removeprefix("http://"), [make_url(cluster, index) for index in range(request_count)]
        with concurrent.futures.ThreadPoolExecutor(connection_count) as pool:
            list(pool.map(lambda index: send_requests(address, urls[index::connection_count]), range(connection_count)))
        time.sleep(IDLE_SECONDS)
        resident_mib = get_resident_mib(cluster.get_nodes("query")[0]["pid"])
        if resident_mib == 0:
            return f"the query node exited after {description}"
        failure_count = count_neighbor_failures(cluster)
        summary = f"after {description}, {resident_mib} of {MEMORY_MIB} MiB and 53000 for {failure_count} of {NEIGHBOR_QUERY_COUNT} queries of a neighbor"
        print(summary)
        return summary if resident_mib > MEMORY_MIB or failure_count > 0 else None


def check():
    violations = [
        find_violation("successful queries", lambda cluster, index: f"{cluster.get_url('shop')}?application_name={index}", 15_000, 4),
        find_violation("failed logins", lambda _, index: f"postgres://name{index}:wrong@localhost/name{index}?application_name=", 10_000, 400),
    ]
    return "; ".join(filter(None, violations)) or None


run_case(check)
