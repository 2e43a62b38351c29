"""Promise: only the listed statements take quadratic time, and a READ ONLY block keeps reading its snapshot.

A READ ONLY block scans a table of 30,000 rows through an index. Another connection then updates the indexed column of
all rows 30 times. When the database is idle again, the block repeats its scan. CONTROL=1 updates a column without an index.
"""
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case

ROW_COUNT, UPDATE_COUNT, TIMEOUT_SECONDS = 30_000, 30, 10
QUERY = "SELECT count(*), sum(length(padding)) FROM (SELECT * FROM account ORDER BY balance, revision LIMIT 1000000) ordered"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        writer, reader = cluster.connect("shop", 0), cluster.connect("shop", 1)
        writer.execute("CREATE TABLE account (id int PRIMARY KEY, balance int, revision int, visit_count int, padding text)")
        writer.execute("CREATE INDEX ON account (balance, revision)")
        writer.execute(f"INSERT INTO account SELECT i, i, 0, 0, repeat('x', 100) FROM generate_series(1, {ROW_COUNT}) i")
        reader.execute(f"SET statement_timeout = '{TIMEOUT_SECONDS}s'")
        reader.execute("BEGIN READ ONLY")
        start_time = time.monotonic()
        expected = reader.execute(QUERY).fetchone()
        first_duration = time.monotonic() - start_time
        column = "visit_count" if IS_CONTROL else "revision"
        for _ in range(UPDATE_COUNT):
            writer.execute(f"UPDATE account SET {column} = {column} + 1")
        writer.execute("VACUUM")

        def get_request_units():
            return cluster.call_admin("GET", "/v1/databases/shop")[1]["usage"]["request_units"]

        start_units, start_time = get_request_units(), time.monotonic()
        try:
            actual = reader.execute(QUERY).fetchone()
        except psycopg.errors.QueryCanceled:
            return (f"a scan of {ROW_COUNT} rows that took {first_duration:.2f} s did not end within {TIMEOUT_SECONDS} s on an idle database, "
                    f"and used {get_request_units() - start_units} request units")
        print(f"first scan {first_duration:.2f} s, second scan {time.monotonic() - start_time:.2f} s, {get_request_units() - start_units} request units")
        if actual != expected:
            return f"expected {expected}, got {actual}"


run_case(check)
