"""One unavailable range of a split database neither delays nor fails inserts into its healthy ranges.

A database spans several ranges on five storage nodes. Two nodes are killed, so that the range of one table has no majority, while home and
the range of another table keep theirs. Some clients keep inserting into the unavailable table, and one inserts into the healthy table
through the same query node.

Promise: "A side without a majority refuses reads and writes with 57P03 after 10 s; other ranges keep serving" (docs/guarantees.md: 1).
CONTROL=1 sends no inserts to the unavailable table.
"""
import concurrent.futures
import itertools
import threading
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import find_node, list_ranges, wait_until_replicated
from split_database_steps import choose_failed_node_ids

TABLE_COUNT, STALLED_CLIENT_COUNT, DURATION_SECONDS = 12, 24, 25
row_ids = itertools.count(10_000)


def insert_row(connection, table_index):
    """Returns the SQLSTATE, or None after a commit, and the duration in seconds."""
    start_time = time.monotonic()
    try:
        connection.execute(f"INSERT INTO item{table_index} VALUES (%s, '')", [next(row_ids)])
        return None, time.monotonic() - start_time
    except psycopg.Error as error:
        return error.sqlstate, time.monotonic() - start_time


def run_stalled_client(connection, table_index, delay_seconds, stop_event):
    time.sleep(delay_seconds)
    while not stop_event.is_set():
        insert_row(connection, table_index)


def check():
    with Cluster("--storage-nodes", "5", "--query-nodes", "1", "--max-range-bytes", "256KiB", "--node-memory", "512MiB") as cluster, \
            concurrent.futures.ThreadPoolExecutor(64) as pool:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        connections = [cluster.connect("shop") for _ in range(STALLED_CLIENT_COUNT + 1)]
        for table_index in range(TABLE_COUNT):
            connections[0].execute(f"""CREATE TABLE item{table_index} (id bigint PRIMARY KEY, body text);
                INSERT INTO item{table_index} SELECT g, repeat('x', 1000) FROM generate_series(1, 300) g""")
        wait_until(lambda: len(list_ranges(cluster, "shop")) > TABLE_COUNT, 60, "the splits")
        wait_until(lambda: choose_failed_node_ids(list_ranges(cluster, "shop")), 90, "ranges with different replicas")
        time.sleep(10)
        for node_id in wait_until(lambda: choose_failed_node_ids(list_ranges(cluster, "shop")), 30, "ranges with different replicas"):
            cluster.kill_node(find_node(cluster, node_id))
        time.sleep(3)
        # An optimistic read waits for no lock and joins no group, so it tells which tables have a majority at the keys of the inserts.
        def is_readable(table_index):
            try:
                connections[table_index].execute(f"SELECT 1 FROM item{table_index} WHERE id = 10000")
                return True
            except psycopg.errors.CannotConnectNow:
                return False
        readable = list(pool.map(is_readable, range(TABLE_COUNT)))
        healthy_index, unavailable_index = TABLE_COUNT - 1 - readable[::-1].index(True), readable.index(False)
        if (result := insert_row(connections[-1], healthy_index))[0] is not None:
            raise RuntimeError(f"the first insert into the healthy table gave {result}")
        stop_event = threading.Event()
        for index in range(0 if IS_CONTROL else STALLED_CLIENT_COUNT):
            pool.submit(run_stalled_client, connections[index], unavailable_index, index * 0.1, stop_event)
        results, deadline = [], time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline:
            results.append(insert_row(connections[-1], healthy_index))
            time.sleep(0.05)
        stop_event.set()
        failures = [(sqlstate, round(seconds, 1)) for sqlstate, seconds in results if sqlstate is not None or seconds > 5]
        print(f"{len(results)} inserts into the healthy table, of which these failed or took over 5 s: {failures}")
        cluster.kill_all()
        if failures:
            return f"inserts into a table whose range and home have a majority gave (SQLSTATE, seconds) {failures}"
    return None


run_case(check)
