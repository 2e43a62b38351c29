"""statement_timeout ends a write to a split database whose range has no majority.

A database spans several ranges on five storage nodes. Two nodes are killed, so that the range of one table has no majority, while home keeps
its own. An autocommit INSERT into that table has a statement_timeout of 500 ms, and must not wait for the removal of its intents.

Promise: any statement ends on a timeout or a cancel, unless its commit has been sent (docs/sql.md: Transactions).
CONTROL=1 sends a SELECT instead of the INSERT.
"""
import concurrent.futures
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import find_node, list_ranges, wait_until_replicated
from split_database_steps import choose_failed_node_ids

TABLE_COUNT, TIMEOUT_MILLISECONDS, MAX_SECONDS = 12, 500, 4


def run_statement(connection, sql):
    """Returns the SQLSTATE, or None after a success, and the duration in seconds."""
    start_time = time.monotonic()
    try:
        connection.execute(sql)
        return None, time.monotonic() - start_time
    except psycopg.Error as error:
        return error.sqlstate, time.monotonic() - start_time


def check():
    with Cluster("--storage-nodes", "5", "--query-nodes", "1", "--max-range-bytes", "256KiB", "--node-memory", "512MiB") as cluster, \
            concurrent.futures.ThreadPoolExecutor(64) as pool:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        connections = [cluster.connect("shop") for _ in range(TABLE_COUNT)]
        for table_index in range(TABLE_COUNT):
            connections[0].execute(f"""CREATE TABLE item{table_index} (id bigint PRIMARY KEY, body text);
                INSERT INTO item{table_index} SELECT g, repeat('x', 1000) FROM generate_series(1, 300) g""")
        wait_until(lambda: len(list_ranges(cluster, "shop")) > TABLE_COUNT, 60, "the splits")
        wait_until(lambda: choose_failed_node_ids(list_ranges(cluster, "shop")), 90, "ranges with different replicas")
        time.sleep(10)
        for node_id in wait_until(lambda: choose_failed_node_ids(list_ranges(cluster, "shop")), 30, "ranges with different replicas"):
            cluster.kill_node(find_node(cluster, node_id))
        time.sleep(3)
        reads = [f"SELECT 1 FROM item{table_index} WHERE id = 10000" for table_index in range(TABLE_COUNT)]
        unavailable_index = [sqlstate for sqlstate, _ in pool.map(run_statement, connections, reads)].index("57P03")
        connections[0].execute(f"SET statement_timeout = {TIMEOUT_MILLISECONDS}")
        sql = reads[unavailable_index] if IS_CONTROL else f"INSERT INTO item{unavailable_index} VALUES (10000, '')"
        sqlstate, seconds = run_statement(connections[0], sql)
        print(f"{sql}: {sqlstate} after {seconds:.1f} s")
        if seconds > MAX_SECONDS and sqlstate != "40003":
            return f"an INSERT with statement_timeout = {TIMEOUT_MILLISECONDS} ms got {sqlstate} after {seconds:.1f} s"
    return None


run_case(check)
