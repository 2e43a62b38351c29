"""A statement that reaches statement_timeout inside pg_cancel_backend of another query node's session gets 57014.

Promise: docs/sql.md, Observing and ending sessions. CONTROL=1 signals a session of the same query node.
"""
import collections

import psycopg

from cluster import IS_CONTROL, Cluster, run_case, wait_until

STATEMENT_COUNT = 20


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop", 0 if IS_CONTROL else 1) as signaled, cluster.connect("shop") as caller:
            process_id, sqlstate_counts = signaled.execute("SELECT pg_backend_pid()").fetchone()[0], collections.Counter()
            wait_until(lambda: caller.execute(f"SELECT pg_cancel_backend({process_id})").fetchone()[0], description="a delivered signal")
            caller.execute("SET statement_timeout = 100")
            for _ in range(STATEMENT_COUNT):
                try:
                    caller.execute(f"SELECT count(pg_cancel_backend({process_id})) FROM generate_series(1, 10000000)")
                except psycopg.Error as error:
                    sqlstate_counts[error.sqlstate] += 1
    if set(sqlstate_counts) - {"57014"}:
        return f"{STATEMENT_COUNT} timeouts gave {dict(sqlstate_counts)}, expected only 57014"


run_case(check)
