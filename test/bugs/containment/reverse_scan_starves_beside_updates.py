"""A reverse index scan of 160,000 rows ends within 40 s beside two clients that update the indexed column.

Promise: docs/guarantees.md: 4; a database under its budget has a bounded latency, except behind its own locks.
With CONTROL=1, the scan runs forward.
"""
import concurrent.futures
import threading
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case

ROW_COUNT, TIMEOUT_SECONDS = 160_000, 40
QUERY = f"SELECT count(*) FROM (SELECT balance FROM account WHERE balance > 0 ORDER BY balance {'ASC' if IS_CONTROL else 'DESC'} OFFSET 0) listed"


def update_balances(connection, remainder, stop_event):
    while not stop_event.is_set():
        connection.execute(f"UPDATE account SET balance = balance + {ROW_COUNT} WHERE mod(id, 2) = {remainder}")


def check():
    with Cluster() as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        cluster.create_database("shop")
        connection, stop_event = cluster.connect("shop", 1), threading.Event()
        connection.execute("CREATE TABLE account (id int PRIMARY KEY, balance bigint, note text); CREATE INDEX ON account (balance)")
        connection.execute(f"INSERT INTO account SELECT id, id, repeat('x', 100) FROM generate_series(1, {ROW_COUNT}) id")
        connection.execute(f"SET statement_timeout = '{TIMEOUT_SECONDS}s'")
        writers = [pool.submit(update_balances, cluster.connect("shop", index), index, stop_event) for index in range(2)]
        durations, deadline = [], time.monotonic() + 60
        try:
            while time.monotonic() < deadline:
                connection.execute("BEGIN READ ONLY; SELECT FROM account WHERE id = 1")
                time.sleep(10)
                start_time = time.monotonic()
                assert connection.execute(QUERY).fetchone()[0] == ROW_COUNT
                durations.append(round(time.monotonic() - start_time, 1))
                connection.execute("COMMIT")
        except psycopg.errors.QueryCanceled:
            return f"a scan of {ROW_COUNT} rows did not end within {TIMEOUT_SECONDS} s; the earlier ones took {durations} s"
        finally:
            stop_event.set()
            for writer in writers:
                writer.result()
        print(durations)
    return None


run_case(check)
