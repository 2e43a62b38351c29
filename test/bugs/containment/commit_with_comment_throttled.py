"""Promise: BEGIN, COMMIT and ROLLBACK never get 53400.

A COMMIT whose text exceeds 256 bytes, as with a tracing comment, is refused while other connections keep the database in
debt. The control has a comment of 20 bytes.
"""
import contextlib
import threading

import psycopg

from cluster import Cluster, IS_CONTROL, run_case


def run_endless_query(connection):
    with contextlib.suppress(psycopg.errors.ConfigurationLimitExceeded):
        connection.execute("SELECT count(*) FROM generate_series(1, 10000000000)")


def check():
    with Cluster() as cluster:
        cluster.create_database("shop", budget={"ru_per_second": 1000, "burst_ru": 10000})
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id int PRIMARY KEY)")
        connection.execute("BEGIN")
        connection.execute("INSERT INTO item VALUES (1)")
        runaways = [threading.Thread(target=run_endless_query, args=(cluster.connect("shop"),)) for _ in range(6)]
        for runaway in runaways:
            runaway.start()
        for runaway in runaways:
            runaway.join()
        try:
            connection.execute(f"COMMIT /*traceparent='{'0' * (20 if IS_CONTROL else 260)}'*/")
        except psycopg.errors.ConfigurationLimitExceeded as error:
            return f"COMMIT got {error.sqlstate}, and the transaction status is {connection.info.transaction_status.name}"


run_case(check)
