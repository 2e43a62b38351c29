"""Target (docs/backup.md, Lag): every commit reaches the store within 10 s, and a fleet restore lacks at most 10 s.

One statement reads a table many times, and writes over 1 MiB, so it has a two-phase commit. Another connection inserts an unrelated
row every 0.2 s, so the commit validates all of those reads. Meanwhile no later commit of the database is uploaded. No fault is involved
before the cluster is lost. CONTROL=1 writes less, which gives a one-phase commit.
"""
import contextlib
import os
import threading
import time

import psycopg

from backup_helpers import Heartbeats, get_backup_metrics, run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case

SCAN_COUNT = int(os.environ.get("SCAN_COUNT", "150"))
SCHEMA = """
CREATE TABLE event (id int PRIMARY KEY, kind int);
CREATE TABLE report (page int PRIMARY KEY, body text);
CREATE TABLE heartbeat (sent_time float8 PRIMARY KEY);
INSERT INTO event SELECT g, 0 FROM generate_series(1, 1500000) g;
CREATE FUNCTION write_report(scan_count int, page_count int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  FOR counted_kind IN 1..scan_count LOOP PERFORM count(*) FROM event WHERE kind = counted_kind; END LOOP;
  INSERT INTO report SELECT page, repeat('x', 300000) FROM generate_series(1, page_count) page;
END $$
"""


def write_report(connection):
    with contextlib.suppress(psycopg.OperationalError):
        start_time = time.monotonic()
        connection.execute("SELECT write_report(%s, %s)", [SCAN_COUNT, 1 if IS_CONTROL else 4])
        print(f"the report took {time.monotonic() - start_time:.0f} s")


def check():
    with Cluster() as cluster:
        store = os.path.join(cluster.directory, "backup")
        cluster.create_database("shop")
        writer = cluster.connect("shop", 1)
        writer.execute(SCHEMA)
        wait_for_upload(cluster)
        report_thread = threading.Thread(target=write_report, args=(cluster.connect("shop"),), daemon=True)
        report_thread.start()
        time.sleep(1)
        writer.execute("INSERT INTO event VALUES (0, 0)")
        heartbeats, lag_seconds = Heartbeats(writer), 0
        while report_thread.is_alive() and lag_seconds < 15:
            heartbeats.insert_row()
            time.sleep(0.2)
            lag_seconds = max(lag_seconds, *get_backup_metrics(cluster, "lag_seconds"))
        cluster.kill_all()
        with Cluster("--backup-url", store) as new_cluster:
            assert run_restore(new_cluster, store)[0] == 0
            lost_seconds = heartbeats.measure_lost_seconds(new_cluster.connect("shop"))
            print(f"lag_seconds reached {lag_seconds:.1f}, and the restore lacks {lost_seconds:.1f} s")
            if lost_seconds > 10:
                return f"without a fault, `backup restore` lacks the acknowledged commits of {lost_seconds:.1f} s"


run_case(check)
