"""Writes to an unrelated table continue while a report's commit validates its reads, of which an idle block has updated a row.

The block commits afterwards. With CONTROL=1, it updates nothing.
"""
import concurrent.futures
import time

from cluster import Cluster, IS_CONTROL, run_case

MAX_LATENCY_SECONDS = 5
# The 2 MB of rows make the commit two-phase.
REPORT = """DO $$ BEGIN
  FOR counted_kind IN 1..150 LOOP PERFORM count(*) FROM event WHERE kind = counted_kind; END LOOP;
  INSERT INTO summary SELECT repeat('x', 10000) FROM generate_series(1, 200);
END $$"""


def check():
    with Cluster() as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        cluster.create_database("shop")
        reporter, holder, writer = (cluster.connect("shop") for _ in range(3))
        reporter.execute("CREATE TABLE summary (body text); CREATE TABLE heartbeat (); CREATE TABLE event (id serial PRIMARY KEY, kind int)")
        reporter.execute("INSERT INTO event (kind) SELECT 0 FROM generate_series(1, 600000)")
        holder.execute(f"BEGIN; UPDATE event SET kind = 1 WHERE id = {0 if IS_CONTROL else 1}")
        report = pool.submit(reporter.execute, REPORT)
        time.sleep(0.3)
        # This row matches no filter of the report, but makes its validation scan the table.
        writer.execute("INSERT INTO event (kind) VALUES (0)")
        max_latency = 0
        while not report.done():
            start_time = time.monotonic()
            writer.execute("INSERT INTO heartbeat DEFAULT VALUES")
            max_latency = max(max_latency, time.monotonic() - start_time)
            time.sleep(0.2)
        report.result()
        holder.execute("COMMIT")
        if max_latency > MAX_LATENCY_SECONDS:
            return f"an insert into an unrelated table waited {max_latency:.1f} s"


run_case(check)
