"""Promise: a database under its budget is served whatever its neighbors do.

Five databases on the default budget each leave WITH HOLD cursors open until one is refused, and are then idle. A neighbor
runs ordinary statements on a table of 5 MB, which have succeeded before. The control has one such database.
The test fails only if the neighbor is still refused after retries for 3 s.
"""
import time
import urllib.request

import psycopg

from cluster import Cluster, IS_CONTROL, run_case

HOLDER_COUNT = 1 if IS_CONTROL else 5
NEIGHBOR_STATEMENTS = {
    "sort": "SELECT id FROM item ORDER BY body",
    "json_agg": "SELECT length(json_agg(item)::text) FROM item",
    "distinct": "SELECT count(DISTINCT body) FROM item",
    "update": "UPDATE item SET body = reverse(body)",
}


def get_query_memory_mib(cluster):
    with urllib.request.urlopen(cluster.info["admin_urls"][0] + "/metrics") as response:
        return next(int(float(line.split()[1])) >> 20 for line in response.read().decode().splitlines() if line.startswith("baltradb_sql_memory_bytes"))


def open_cursors(connection):
    """Opens cursors of 2 MB until one is refused."""
    for index in range(100):
        try:
            connection.execute(f"DECLARE held{index} CURSOR WITH HOLD FOR SELECT repeat('x', 100000) || id FROM generate_series(1, 20) id")
        except psycopg.Error as error:
            print(f"cursor {index + 1}: {error.sqlstate}")
            return


def get_persistent_error(connection, text):
    deadline = time.monotonic() + 3
    while True:
        try:
            connection.execute(text)
            return None
        except psycopg.Error as error:
            if time.monotonic() > deadline:
                return f"{error.sqlstate} ({error.diag.message_primary})"
            time.sleep(0.5)


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("neighbor")
        neighbor = cluster.connect("neighbor")
        neighbor.execute("CREATE TABLE item (id int PRIMARY KEY, body text); INSERT INTO item SELECT id, repeat(md5(id::text), 30) FROM generate_series(1, 5000) id")
        for text in NEIGHBOR_STATEMENTS.values():
            neighbor.execute(text)
        holders = []
        for index in range(HOLDER_COUNT):
            cluster.create_database(f"holder{index}", budget={})
            holders.append(cluster.connect(f"holder{index}"))
            open_cursors(holders[-1])
        print(f"query memory: {get_query_memory_mib(cluster)} MiB")
        errors = {name: error for name, text in NEIGHBOR_STATEMENTS.items() if (error := get_persistent_error(neighbor, text))}
        return f"beside {HOLDER_COUNT} idle databases with open cursors, the neighbor got {errors}" if errors else None


run_case(check)
