"""Writes to unrelated tables continue while the commit of a report statement validates its reads.

The statement scans a table of 1.5 million rows 150 times and inserts one row, while an app keeps inserting unrelated rows into that table.

Promise: docs/guarantees.md: 4, which excepts only failovers, slow disks and the database's own locks. CONTROL=1 inserts no row in the report.
"""
import concurrent.futures
import time

from cluster import Cluster, IS_CONTROL, run_case

MAX_LATENCY_SECONDS = 10
REPORT = f"""DO $$ BEGIN
  FOR counted_kind IN 1..150 LOOP PERFORM count(*) FROM event WHERE kind = counted_kind; END LOOP;
  INSERT INTO report SELECT generate_series(1, {0 if IS_CONTROL else 1});
END $$"""


def measure_max_latency(connection, statement, report):
    max_latency = 0
    while not report.done():
        start_time = time.monotonic()
        connection.execute(statement)
        max_latency = max(max_latency, time.monotonic() - start_time)
        time.sleep(0.2)
    return round(max_latency, 1)


def check():
    with Cluster() as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        for name in ("shop", "neighbor"):
            cluster.create_database(name)
            cluster.connect(name).execute("CREATE TABLE heartbeat (id uuid PRIMARY KEY DEFAULT gen_random_uuid())")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE report (page int); CREATE TABLE event (id serial PRIMARY KEY, kind int)")
        connection.execute("INSERT INTO event (kind) SELECT 0 FROM generate_series(1, 1500000)")
        report = pool.submit(connection.execute, REPORT)
        probes = {(name, table): pool.submit(measure_max_latency, cluster.connect(name, 1), f"INSERT INTO {table} DEFAULT VALUES", report)
                  for name, table in (("shop", "event"), ("shop", "heartbeat"), ("neighbor", "heartbeat"))}
        latencies = {probe: future.result() for probe, future in probes.items()}
        print(latencies, report.exception())
        if latencies["shop", "heartbeat"] > MAX_LATENCY_SECONDS:
            return f"an insert into an unrelated table waited {latencies['shop', 'heartbeat']} s, and one in another database {latencies['neighbor', 'heartbeat']} s"


run_case(check)
