"""With one connection and no fault, the row lock of a finished autocommit statement is not seen by the next statement.

With CONTROL=1, the first statement runs inside a block.
"""
import collections
import contextlib
import time

import psycopg

from cluster import IS_CONTROL, Cluster, run_case
from helpers import wait_until_replicated

ROUND_COUNT = 300
FIRST_STATEMENTS = ["SELECT FROM job WHERE id = 1 FOR UPDATE", "UPDATE job SET attempt_count = -1 WHERE id = 1", "UPDATE job SET attempt_count = 1 WHERE id = 1 AND attempt_count = 7"]


def check():
    with Cluster() as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        connection, miss_counts = cluster.connect("shop"), collections.Counter()
        connection.execute("CREATE TABLE job (id int PRIMARY KEY, attempt_count int CHECK (attempt_count >= 0)); INSERT INTO job VALUES (1, 0)")
        for statement in FIRST_STATEMENTS * ROUND_COUNT:
            time.sleep(0.01)
            with contextlib.suppress(psycopg.errors.CheckViolation), connection.transaction() if IS_CONTROL else contextlib.nullcontext():
                connection.execute(statement)
            if not connection.execute("SELECT id FROM job FOR UPDATE SKIP LOCKED").fetchall():
                miss_counts[statement] += 1
        if miss_counts:
            return f"SKIP LOCKED skipped the only row, in {ROUND_COUNT} rounds each: {dict(miss_counts)}"


run_case(check)
