"""Writes to the source table of an autocommit report continue while its commit waits for an idle block's key.

The idle block has never used the source table. With CONTROL=1, it rolls back before the statement starts.
"""
import concurrent.futures
import time

import psycopg
from cluster import Cluster, IS_CONTROL, run_case, wait_until

WRITE_TIMEOUT_SECONDS = 20
# The 2 MB of rows make the commit two-phase, as any write outside the home range of a split database would.
SUMMARIZE = """DO $$ BEGIN
  FOR counted_kind IN 1..150 LOOP PERFORM count(*) FROM event WHERE kind = counted_kind; END LOOP;
  INSERT INTO summary SELECT id, repeat('x', 10000) FROM generate_series(1, 200) id;
END $$"""


def check():
    with Cluster() as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        cluster.create_database("shop")
        reporter, holder, writer = (cluster.connect("shop") for _ in range(3))
        reporter.execute("CREATE TABLE summary (id int PRIMARY KEY, body text); CREATE TABLE event (id serial PRIMARY KEY, kind int)")
        reporter.execute("INSERT INTO event (kind) SELECT n % 50 FROM generate_series(1, 600000) n")
        holder.execute("BEGIN; INSERT INTO summary VALUES (1, 'manual')")
        if IS_CONTROL:
            holder.execute("ROLLBACK")
        report = pool.submit(reporter.execute, SUMMARIZE)
        wait_until(lambda: report.done() or writer.execute("SELECT count(*) FROM pg_locks WHERE NOT granted").fetchone()[0], 180, "the report's wait")
        writer.execute(f"SET statement_timeout = '{WRITE_TIMEOUT_SECONDS}s'")
        start_time = time.monotonic()
        try:
            writer.execute("INSERT INTO event (kind) VALUES (1)")
            print(f"the write took {time.monotonic() - start_time:.2f} s; report is done: {report.done()}")
        except psycopg.errors.QueryCanceled:
            return f"an INSERT into a table that the idle block has not used was still waiting after {WRITE_TIMEOUT_SECONDS} s"
        finally:
            holder.execute("ROLLBACK")
            print("report error:", report.exception())
        return None


run_case(check)
