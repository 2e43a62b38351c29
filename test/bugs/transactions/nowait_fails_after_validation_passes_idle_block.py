"""A block's NOWAIT lock of a free row gets 55P03, if the block has idled since its update while a report's validation read past that write.

nowait_fails_after_validation_reads_past_block sends its first request before the validation passes the block, and so misses this.
Promise (docs/transactions.md, Locks): row and table locks follow PostgreSQL's conflict tables. No other session has used the locked table.
Cause: an update by key defers its precise write lock (rowLocks.trackWrite) to the block's next request. That lock then conflicts with the read
lock that the report has been granted meanwhile, although the block's tentative lock of the same key has already yielded to it.
With CONTROL=1, the block sends a request right after its update.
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
        worker.execute("BEGIN; UPDATE event SET kind = 1 WHERE id = 1")
        if IS_CONTROL:
            worker.execute("SELECT FROM job WHERE id = 2")
        report = pool.submit(reporter.execute, REPORT)
        time.sleep(0.3)
        # This row matches no filter of the report, but makes its validation scan the table.
        writer.execute("INSERT INTO event (kind) VALUES (0)")
        wait_until(lambda: writer.execute("SELECT is_called FROM completion").fetchone()[0], 120, "the commit's start")
        time.sleep(2)
        try:
            worker.execute("SELECT id FROM job WHERE id = 1 FOR UPDATE NOWAIT")
        except psycopg.errors.LockNotAvailable:
            return "FOR UPDATE NOWAIT got 55P03 for a row of a table that no other session has used"
        finally:
            worker.execute("ROLLBACK")
            report.result()
        return None


run_case(check)
