"""Promise: a statement waits only for conflicting work, and the holder of an advisory lock keeps it while all nodes run.

One statement scans a table 200 times and inserts one row. Another connection inserts an unrelated row into that table, so the commit validates
those reads. Other connections use another table, or another database. No fault is involved. CONTROL=1 inserts no row in the long statement.
"""
import collections
import concurrent.futures
import contextlib
import threading
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case

MAX_LATENCY_SECONDS, LOCK_COUNT = 10, 4
SCHEMA = """
CREATE TABLE event (id int PRIMARY KEY, kind int);
CREATE TABLE report (page int PRIMARY KEY);
INSERT INTO event SELECT g, 0 FROM generate_series(1, 1500000) g;
CREATE FUNCTION write_report(page_count int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  FOR counted_kind IN 1..200 LOOP PERFORM count(*) FROM event WHERE kind = counted_kind; END LOOP;
  INSERT INTO report SELECT generate_series(1, page_count);
END $$
"""
PROBES = [(name, statement) for name in ("shop", "neighbor") for statement in ("INSERT INTO heartbeat VALUES (gen_random_uuid())", "SELECT count(*) FROM heartbeat")]


def measure_statement(connection, statement, report):
    max_latency, errors = 0, collections.Counter()
    while not report.done():
        start_time = time.monotonic()
        try:
            connection.execute(statement)
        except psycopg.Error as error:
            errors[error.sqlstate] += 1
        max_latency = max(max_latency, time.monotonic() - start_time)
        time.sleep(0.2)
    return round(max_latency, 1), dict(errors)


def wait_for_lock(connection, key, acquired_keys):
    with contextlib.suppress(psycopg.Error):
        connection.execute("SELECT pg_advisory_lock(%s)", [key])
        acquired_keys.append(key)


def check():
    with Cluster() as cluster, concurrent.futures.ThreadPoolExecutor(1 + len(PROBES)) as pool:
        for name in ("shop", "neighbor"):
            cluster.create_database(name)
            cluster.connect(name).execute("CREATE TABLE heartbeat (id uuid PRIMARY KEY)")
        cluster.connect("shop").execute(SCHEMA)
        holders, acquired_keys = [cluster.connect("shop", 1) for _ in range(LOCK_COUNT)], []
        for key, holder in enumerate(holders):
            holder.execute("SELECT pg_advisory_lock(%s)", [key])
            threading.Thread(target=wait_for_lock, args=(cluster.connect("shop", 1), key, acquired_keys), daemon=True).start()
            time.sleep(0.7)
        report = pool.submit(cluster.connect("shop").execute, "SELECT write_report(%s)", [0 if IS_CONTROL else 1])
        probes = {probe: pool.submit(measure_statement, cluster.connect(probe[0], 1), probe[1], report) for probe in PROBES}
        time.sleep(1)
        cluster.connect("shop", 1).execute("INSERT INTO event VALUES (0, 0)")
        results = {probe: future.result() for probe, future in probes.items()}
        time.sleep(3)
        print("error of the long statement:", report.exception(), results)
        slow = {probe: result for probe, result in results.items() if result[0] > MAX_LATENCY_SECONDS or result[1]}
        if slow or acquired_keys:
            return f"longest latency in seconds, and errors: {slow}; {len(acquired_keys)} of {LOCK_COUNT} advisory locks went to a waiter"


run_case(check)
