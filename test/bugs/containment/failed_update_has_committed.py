"""Promise: a statement that fails with 57014, 53200 or 53400 has no effect.

An autocommit UPDATE of one row that storage patches, or that another query node executes, formats its RETURNING row after
the commit. Formatting more than 64 KiB checks the timeout, the memory limit and the budget, and fails the committed statement.

Part 1: eight connections increment a counter beside a text of 200 kB, with RETURNING * and a statement_timeout.
Part 2: one connection increments a counter and returns a text of 30 kB three times, while a temporary
table holds the database's query memory.
Part 3: the same with a result of 30 MB, which costs more than a small budget allows.
The control returns only the counter.
"""
import collections
import contextlib
import random
import threading
import time

import psycopg

from cluster import Cluster, IS_CONTROL, LARGE_BUDGET, run_case


def increment_counter(connection, returned_columns, outcomes):
    try:
        connection.execute(f"UPDATE document SET view_count = view_count + 1 WHERE id = 1 RETURNING {'view_count' if IS_CONTROL else returned_columns}")
        outcomes.append("success")
    except psycopg.Error as error:
        outcomes.append(error.sqlstate)


def compare_counter(cluster, name, outcomes):
    counts = collections.Counter(outcomes)
    stored_count = cluster.connect(name).execute("SELECT view_count FROM document").fetchone()[0]
    print(f"{name}: outcomes {dict(counts)}, view_count {stored_count}")
    if not counts["success"] <= stored_count <= counts["success"] + counts["40003"] + counts[None]:
        return f"{name}: {counts['success']} updates succeeded, but view_count is {stored_count}"
    return None


def check_timeout(cluster):
    cluster.create_database("timeout")
    cluster.connect("timeout").execute(
        "CREATE TABLE document (id int PRIMARY KEY, view_count int, body text); INSERT INTO document VALUES (1, 0, repeat('x', 200000))")
    outcomes, deadline = [], time.monotonic() + 6

    def run_client(query_index):
        connection = cluster.connect("timeout", query_index)
        while time.monotonic() < deadline:
            with contextlib.suppress(psycopg.errors.QueryCanceled):
                connection.execute(f"SET statement_timeout = {random.randrange(2, 20)}")
            increment_counter(connection, "*", outcomes)

    clients = [threading.Thread(target=run_client, args=(index % 2,)) for index in range(8)]
    for client in clients:
        client.start()
    for client in clients:
        client.join()
    return compare_counter(cluster, "timeout", outcomes)


def check_memory_limit(cluster):
    cluster.create_database("memory")
    connection, outcomes = cluster.connect("memory"), []
    connection.execute("CREATE TABLE document (id int PRIMARY KEY, view_count int, body text)")
    connection.execute("INSERT INTO document VALUES (1, 0, repeat('x', 30000))")
    increment_counter(connection, "body, body, body", outcomes)
    holder = cluster.connect("memory")
    holder.execute("CREATE TEMPORARY TABLE report (line text)")
    for size in (1_000_000, 10_000):
        with contextlib.suppress(psycopg.errors.OutOfMemory):
            for _ in range(1000):
                holder.execute(f"INSERT INTO report VALUES (repeat('x', {size}))")
    with contextlib.suppress(psycopg.errors.OutOfMemory):
        for index in range(5000):
            holder.execute(f"PREPARE statement_{index} AS SELECT 1")
    for _ in range(10):
        increment_counter(connection, "body, body, body", outcomes)
    holder.execute("SELECT 1")
    return compare_counter(cluster, "memory", outcomes)


def check_throttle(cluster):
    cluster.create_database("throttle")
    connection, outcomes = cluster.connect("throttle"), []
    connection.execute("CREATE TABLE document (id int PRIMARY KEY, view_count int, body text)")
    connection.execute("INSERT INTO document VALUES (1, 0, repeat('x', 30000))")
    returned_columns = ", ".join(["body"] * 1000)
    for _ in range(2):
        increment_counter(connection, returned_columns, outcomes)
    for index in range(3):
        cluster.call_admin("PATCH", "/v1/databases/throttle", {"budget": {"ru_per_second": 100, "burst_ru": 300 + index}})
        time.sleep(1.2)
        increment_counter(connection, returned_columns, outcomes)
    cluster.call_admin("PATCH", "/v1/databases/throttle", {"budget": LARGE_BUDGET})
    time.sleep(1.2)
    return compare_counter(cluster, "throttle", outcomes)


def check():
    with Cluster() as cluster:
        return "; ".join(filter(None, [check_timeout(cluster), check_memory_limit(cluster), check_throttle(cluster)]))


run_case(check)
