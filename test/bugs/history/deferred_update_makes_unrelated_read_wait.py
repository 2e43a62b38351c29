"""Promise: row locks follow PostgreSQL's conflict tables, so a statement on a row that no transaction has locked neither waits nor gets 55P03.

A block increments a counter that another open block has incremented, and then reads a free row of another table. The wait for the counter happens in
that read, in spite of its NOWAIT, and under a lock_timeout that was set after the update. There is no fault.
With CONTROL=1 no earlier blocks contend for the counter, so its update is not deferred.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case

CLIENT_COUNT, INCREMENT_COUNT, HOLD_SECONDS = 8, 40, 2
SCHEMA = """
CREATE TABLE counter (id int PRIMARY KEY, total int); INSERT INTO counter VALUES (1, 0);
CREATE TABLE seat (id int PRIMARY KEY, owner text); INSERT INTO seat VALUES (1, NULL)"""
INCREMENT = "UPDATE counter SET total = total + 1 WHERE id = 1"
TIMEOUTS_AND_CLAUSES = [("500ms", ""), ("500ms", "FOR UPDATE"), ("0", "FOR UPDATE NOWAIT")]


def increment_counter(connection):
    for _ in range(INCREMENT_COUNT):
        with connection.transaction():
            connection.execute(INCREMENT)


def check():
    failures = []
    with Cluster() as cluster, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        for case_index, (timeout, clause) in enumerate(TIMEOUTS_AND_CLAUSES):
            database = f"shop{case_index}"
            cluster.create_database(database)
            connections = [cluster.connect(database, index % 2) for index in range(CLIENT_COUNT)]
            holder, reader = connections[:2]
            holder.execute(SCHEMA)
            if not IS_CONTROL:
                list(executor.map(increment_counter, connections))
            holder.execute("BEGIN")
            holder.execute(INCREMENT)
            commit_timer = threading.Timer(HOLD_SECONDS, holder.execute, ["COMMIT"])
            commit_timer.start()
            for statement in ("BEGIN", INCREMENT, f"SET LOCAL lock_timeout = '{timeout}'"):
                reader.execute(statement)
            start_time = time.monotonic()
            outcome = execute_statement(reader, f"SELECT owner FROM seat WHERE id = 1 {clause}")
            duration = time.monotonic() - start_time
            reader.execute("ROLLBACK")
            commit_timer.join()
            if outcome != "SELECT 1" or duration > HOLD_SECONDS * 0.75:
                failures.append(f"lock_timeout {timeout}, clause {clause!r}: {outcome} after {duration:.1f} s")
    if failures:
        return f"expected the free row without a wait, got {failures}"


run_case(check)
