"""A block's NOWAIT lock of a free row gets 55P03, once a report's long validation has read past that block's write to another table.

No other session has used the locked table. LOCK TABLE NOWAIT and a plain SELECT under lock_timeout fail too. SKIP LOCKED and
pg_try_advisory_xact_lock wait for the whole validation. In 063643c6, all of them succeed at once.

Promise: docs/transactions.md, Locks: row and table locks follow PostgreSQL's conflict tables. The Commit section documents a wait, but no error.
Cause: endSpeculativeWait in internal/storage/locktable/idle.go adds the report to the block's yieldedTo. Table.evaluate in request.go then
counts the report as a holder of every lock that the block requests, so submit fails a request with isNoWait.
With CONTROL=1, the block updates a row that the report's filters do not match.
"""
import concurrent.futures
import time

import psycopg

from cluster import IS_CONTROL, Cluster, run_case, wait_until

# The 2 MB of rows make the commit two-phase.
REPORT = """DO $$ BEGIN
  FOR counted_kind IN 1..150 LOOP PERFORM count(*) FROM event WHERE kind = counted_kind; END LOOP;
  INSERT INTO summary SELECT repeat('x', 10000) FROM generate_series(1, 200);
  PERFORM nextval('completion');
END $$"""


def check():
    with Cluster("--storage-nodes", "1") as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        cluster.create_database("shop")
        reporter, worker, writer = (cluster.connect("shop") for _ in range(3))
        reporter.execute("CREATE SEQUENCE completion; CREATE TABLE summary (body text); CREATE TABLE event (id serial PRIMARY KEY, kind int)")
        reporter.execute("CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job VALUES (1)")
        reporter.execute("INSERT INTO event (kind) SELECT 0 FROM generate_series(1, 400000)")
        worker.execute(f"BEGIN; UPDATE event SET kind = {-1 if IS_CONTROL else 1} WHERE id = 1")
        report = pool.submit(reporter.execute, REPORT)
        time.sleep(0.3)
        # This row matches no filter of the report, but makes its validation scan the table.
        writer.execute("INSERT INTO event (kind) VALUES (0)")
        wait_until(lambda: writer.execute("SELECT is_called FROM completion").fetchone()[0], 120, "the commit's start")
        try:
            while not report.done():
                worker.execute("SAVEPOINT attempt; SELECT id FROM job WHERE id = 1 FOR UPDATE NOWAIT; ROLLBACK TO attempt")
                time.sleep(0.3)
        except psycopg.errors.LockNotAvailable:
            return "FOR UPDATE NOWAIT got 55P03 for a row of a table that no other session has used"
        finally:
            worker.execute("ROLLBACK")
            report.result()
        return None


run_case(check)
