"""A statement gets 57P03, "no majority of the database's replicas is reachable", if one of three storage nodes restarts during its long validation.

Two replicas stay up throughout. The validation must take over 10 s, so a faster machine needs a higher SCAN_COUNT.

Promise: docs/replication.md, Liveness and elections: statements wait through a failover. docs/guarantees.md gives 57P03 only without a majority.
Cause, as read in the code: backoff.wait in internal/kvclient/client.go measures unavailableTimeout from the request's first failure. The time for
which the new leader evaluates the resent validation counts as an outage, so one later redirection, presumably from the return of the
leadership, ends the statement. Only StatusWrongRange resets that timer.
With CONTROL=1, no node restarts.
"""
import concurrent.futures
import time

import psycopg

from cluster import IS_CONTROL, Cluster, run_case, wait_until
from helpers import get_leader, wait_until_replicated

SCAN_COUNT = 300
# The 2 MB of rows make the commit two-phase.
REPORT = f"""DO $$ BEGIN
  FOR counted_kind IN 1..{SCAN_COUNT} LOOP PERFORM count(*) FROM event WHERE kind = counted_kind; END LOOP;
  INSERT INTO summary SELECT repeat('x', 10000) FROM generate_series(1, 200);
  PERFORM nextval('completion');
END $$"""


def check():
    with Cluster() as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        cluster.create_database("shop")
        wait_until_replicated(cluster)
        reporter, writer = cluster.connect("shop"), cluster.connect("shop")
        reporter.execute("CREATE SEQUENCE completion; CREATE TABLE summary (body text); CREATE TABLE event (id serial PRIMARY KEY, kind int)")
        reporter.execute("INSERT INTO event (kind) SELECT 0 FROM generate_series(1, 400000)")
        report = pool.submit(reporter.execute, REPORT)
        time.sleep(0.3)
        # This row matches no filter of the report, but makes its validation scan the table.
        writer.execute("INSERT INTO event (kind) VALUES (0)")
        wait_until(lambda: writer.execute("SELECT is_called FROM completion").fetchone()[0], 120, "the commit's start")
        time.sleep(1.5)
        if not IS_CONTROL:
            leader = get_leader(cluster, "shop")
            cluster.kill_node(leader)
            time.sleep(0.5)
            cluster.restart_node(leader)
        try:
            report.result()
        except psycopg.errors.CannotConnectNow as error:
            return f"the report got 57P03 beside two running replicas: {error.diag.message_detail}"
        return None


run_case(check)
