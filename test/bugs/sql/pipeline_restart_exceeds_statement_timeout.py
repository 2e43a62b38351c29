"""statement_timeout bounds each statement of a pipeline, and not their sum.

psycopg's executemany sends 3,000 updates of a few milliseconds each, under a statement_timeout of 500 ms. No other client
is connected. CONTROL=1 sends them in a transaction block.
"""
import contextlib

import psycopg

from cluster import IS_CONTROL, Cluster, run_case

UPDATE_COUNT = 3000
UPDATE = "UPDATE totals SET total = total + (SELECT count(*) FROM generate_series(1, 2000) n WHERE md5(n::text) <> %s) WHERE id = 1"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE totals (id int PRIMARY KEY, total int); INSERT INTO totals VALUES (1, 0)")
        connection.execute("SET statement_timeout = 500")
        try:
            with connection.transaction() if IS_CONTROL else contextlib.nullcontext():
                connection.cursor().executemany(UPDATE, [("a",)] * UPDATE_COUNT)
        except psycopg.errors.QueryCanceled as error:
            return f"{UPDATE_COUNT} short statements failed with {error.sqlstate}: {error}"


run_case(check)
