"""Promise: pg_advisory_unlock releases the lock, and a deadlock with an advisory lock gives 40P01 within 8 s.

One DO block locks and unlocks advisory lock 1, and then waits for a row. The row's holder then requests lock 1. In PostgreSQL
it gets the lock at once. With CONTROL=1, the lock and the unlock are statements of their own.
"""
import time

from background_statement import BackgroundStatement, execute_statement
from cluster import Cluster, IS_CONTROL, run_case

HANG_TIMEOUT = 25


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        first, second = cluster.connect("shop", 0), cluster.connect("shop", 1)
        first.execute("CREATE TABLE item (id int PRIMARY KEY, count int); INSERT INTO item VALUES (1, 0)")
        second.execute("BEGIN")
        second.execute("UPDATE item SET count = count + 1 WHERE id = 1")
        if IS_CONTROL:
            first.execute("SELECT pg_advisory_lock(1)")
            first.execute("SELECT pg_advisory_unlock(1)")
        lock_and_unlock = "" if IS_CONTROL else "PERFORM pg_advisory_lock(1); PERFORM pg_advisory_unlock(1);"
        update = BackgroundStatement(first, f"DO $$ BEGIN {lock_and_unlock} UPDATE item SET count = count + 1 WHERE id = 1; END $$")
        time.sleep(1)
        lock_request = BackgroundStatement(second, "SELECT pg_advisory_xact_lock(1)")
        if lock_request.wait_for_outcome(HANG_TIMEOUT) is None:
            locks = cluster.connect("shop").execute("SELECT objid, granted FROM pg_locks WHERE locktype = 'advisory'").fetchall()
            return f"both connections still wait after {HANG_TIMEOUT} s; the advisory locks in pg_locks (objid, granted) are {locks}"
        second.execute("COMMIT")
        print("outcomes:", lock_request.outcome, update.wait_for_outcome(10))

        if not IS_CONTROL:
            outcome = execute_statement(first, "DO $$ BEGIN FOR key IN 1..1100 LOOP PERFORM pg_advisory_lock(key); PERFORM pg_advisory_unlock(key); END LOOP; END $$")
            if outcome != "DO":
                return f"a loop that holds one advisory lock at a time failed with {outcome}"


run_case(check)
