"""Promise: statement_timeout ends any statement.

A short text that takes long to plan is sent with Parse and Describe, as asyncpg, pgx and JDBC do. The same text as a simple query,
which the control sends, ends at the timeout.
"""
import threading
import time

from psycopg import pq

from cluster import Cluster, IS_CONTROL, run_case

TIMEOUT_MS, MAX_WAIT_SECONDS = 20, 10
TEXT = ("SELECT " + "(" * 40 + "1" + " BETWEEN SYMMETRIC 1 AND 2)::int" * 40).encode()


def measure_request(connection, is_extended):
    """Returns the time in ms. It cancels the request after MAX_WAIT_SECONDS."""
    timer, start = threading.Timer(MAX_WAIT_SECONDS, connection.cancel), time.monotonic()
    timer.start()
    if is_extended:
        connection.pgconn.send_prepare(b"", TEXT)
        result = wait_for_result(connection)
        if result.status == pq.ExecStatus.COMMAND_OK:
            connection.pgconn.send_describe_prepared(b"")
            result = wait_for_result(connection)
    else:
        connection.pgconn.send_query(TEXT)
        result = wait_for_result(connection)
    timer.cancel()
    elapsed_ms = 1000 * (time.monotonic() - start)
    print(f"{'Parse and Describe' if is_extended else 'simple query'}: {elapsed_ms:.0f} ms, {result.error_message.decode().splitlines()[:1]}")
    return elapsed_ms


def wait_for_result(connection):
    results = []
    while True:
        connection.pgconn.flush()
        connection.pgconn.consume_input()
        if connection.pgconn.is_busy():
            time.sleep(0.002)
        elif (result := connection.pgconn.get_result()) is not None:
            results.append(result)
        else:
            return results[-1]


def check():
    with Cluster("--query-nodes", "1", "--node-memory", "4GiB") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(f"SET statement_timeout = {TIMEOUT_MS}")
        simple_ms = measure_request(connection, False)
        extended_ms = measure_request(connection, not IS_CONTROL)
        if extended_ms > max(200, 10 * simple_ms):
            return f"with statement_timeout = {TIMEOUT_MS} ms, Parse and Describe ran for {extended_ms:.0f} ms, against {simple_ms:.0f} ms for a simple query"


run_case(check)
