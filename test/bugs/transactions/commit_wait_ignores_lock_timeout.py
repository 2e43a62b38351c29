"""Promise: a lock wait ends on lock_timeout, statement_timeout or a cancel.

After about 100 similar blocks, a block inserts into a table without a unique key. Its COMMIT then waits for LOCK TABLE IN SHARE MODE. PostgreSQL makes the LOCK TABLE wait instead,
which this script accepts. With CONTROL=1, the table has a primary key.
"""
import time

from background_statement import BackgroundStatement, execute_statement
from cluster import Cluster, IS_CONTROL, run_case

BLOCK_COUNT = 110
LIMITS = ("lock_timeout", "statement_timeout", "cancel", "pg_terminate_backend")


def is_commit_stuck(cluster, limit):
    name = limit.replace("_", "-")
    cluster.create_database(name)
    writer, locker, observer = cluster.connect(name, 0), cluster.connect(name, 1), cluster.connect(name, 1)
    writer.execute(f"CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE event (id int {'PRIMARY KEY' if IS_CONTROL else ''})")
    writer_pid = writer.execute("SELECT pg_backend_pid()").fetchone()[0]
    if limit.endswith("timeout"):
        writer.execute(f"SET {limit} = '500ms'")
    for row_id in range(BLOCK_COUNT):
        writer.execute("BEGIN")
        writer.execute(f"INSERT INTO item VALUES ({row_id})")
        writer.execute(f"INSERT INTO event VALUES ({row_id})")
        if row_id < BLOCK_COUNT - 1:
            writer.execute("COMMIT")
    locker.execute("BEGIN")
    lock_outcome = execute_statement(locker, "LOCK TABLE event IN SHARE MODE NOWAIT")
    commit = BackgroundStatement(writer, "COMMIT")
    time.sleep(0.5)
    if limit == "cancel":
        writer.cancel()
    elif limit == "pg_terminate_backend":
        observer.execute(f"SELECT pg_terminate_backend({writer_pid})")
    outcome = commit.wait_for_outcome(7)
    locker.execute("ROLLBACK")
    print(f"{limit}: LOCK TABLE NOWAIT gives {lock_outcome}; COMMIT gives {outcome} within 7 s, and finally {commit.wait_for_outcome(10)}")
    return outcome is None


def check():
    with Cluster() as cluster:
        ignored_limits = [limit for limit in LIMITS if is_commit_stuck(cluster, limit)]
        if ignored_limits:
            return f"COMMIT still waited 7 s after {', '.join(ignored_limits)}"


run_case(check)
