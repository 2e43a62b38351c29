"""Writes to the table that a report has read continue after unrelated DDL has restarted the report at its commit.

With CONTROL=1, the DDL precedes the commit, so that the statement restarts before it has its validation's read locks.
"""
import concurrent.futures
import time

import psycopg
from cluster import Cluster, IS_CONTROL, run_case, wait_until

SLEEP_SECONDS, WRITE_TIMEOUT_SECONDS = 30, 15
# The sleep stands for computation. The 2 MB of rows make the commit two-phase.
REPORT = f"""DO $$ BEGIN
  PERFORM pg_sleep(CASE nextval('execution') WHEN 1 THEN 0 ELSE {SLEEP_SECONDS} END);
  FOR counted_kind IN 1..100 LOOP PERFORM count(*) FROM event WHERE kind = counted_kind; END LOOP;
  INSERT INTO summary SELECT repeat('x', 10000) FROM generate_series(1, 200);
  PERFORM nextval('completion');
END $$"""


def check():
    with Cluster() as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        cluster.create_database("shop")
        reporter, writer = cluster.connect("shop"), cluster.connect("shop")
        reporter.execute("CREATE SEQUENCE execution; CREATE SEQUENCE completion")
        reporter.execute("CREATE TABLE summary (body text); CREATE TABLE event (id serial PRIMARY KEY, kind int)")
        reporter.execute("INSERT INTO event (kind) SELECT 0 FROM generate_series(1, 600000)")

        def get_execution_count():
            return writer.execute("SELECT CASE WHEN is_called THEN last_value ELSE 0 END FROM execution").fetchone()[0]

        report = pool.submit(reporter.execute, REPORT)
        wait_until(get_execution_count, 30, "the first execution")
        time.sleep(0.1)
        # This row matches no filter of the report, but makes its validation scan the table.
        writer.execute("INSERT INTO event (kind) VALUES (0)")
        wait_until(lambda: IS_CONTROL or writer.execute("SELECT is_called FROM completion").fetchone()[0], 120, "the commit's start")
        time.sleep(0 if IS_CONTROL else 0.5)
        writer.execute("CREATE TABLE unrelated ()")
        wait_until(lambda: report.done() or get_execution_count() == 2, 120, "the second execution")
        writer.execute(f"SET statement_timeout = '{WRITE_TIMEOUT_SECONDS}s'")
        try:
            writer.execute("INSERT INTO event (kind) VALUES (1)")
        except psycopg.errors.QueryCanceled:
            return f"an INSERT still waited for the restarted autocommit statement after {WRITE_TIMEOUT_SECONDS} s"
        finally:
            reporter.cancel()
            report.exception()
        return None


run_case(check)
