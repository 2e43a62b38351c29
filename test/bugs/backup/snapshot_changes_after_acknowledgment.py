"""Promise: a snapshot is one state, and the store has that state when the request returns.

A snapshot is requested while a two-phase commit has its version and validates its reads. The request returns at once, although
the commit precedes the snapshot and is not in the store. A clone of the snapshot lacks the commit, and a later one has it.
No fault is involved. CONTROL=1 requests the snapshot before the commit starts.

OUTAGE_SECONDS=800 pauses the store for that long, from just before the snapshot. The acknowledged snapshot is then inside the gap.
"""
import os
import signal
import threading
import time

from backup_helpers import Minio, wait_for_upload
from cluster import BASE_PORT, PASSWORD, Cluster, IS_CONTROL, run_case

OUTAGE_SECONDS = int(os.environ.get("OUTAGE_SECONDS", "0"))
SNAPSHOT_DELAYS = [0.15, 0.25, 0.1, 0.4]
SCHEMA = """
CREATE TABLE event (id int PRIMARY KEY, kind int);
CREATE TABLE report (run int, page int, body text, PRIMARY KEY (run, page));
INSERT INTO event SELECT g, 0 FROM generate_series(1, 300000) g;
CREATE FUNCTION write_report(run int, commit_time timestamptz) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  FOR counted_kind IN 1..30 LOOP PERFORM count(*) FROM event WHERE kind = counted_kind; END LOOP;
  -- The sleep only synchronizes this script.
  PERFORM pg_sleep(extract(epoch FROM commit_time - clock_timestamp()));
  -- More than 1 MiB of writes, so the commit has two phases.
  INSERT INTO report SELECT run, page, repeat('x', 300000) FROM generate_series(1, 4) page;
END $$
"""


def clone_snapshot(cluster, name, snapshot):
    source = {"database": "shop", "snapshot_id": snapshot["id"]}
    return cluster.call_admin("POST", "/v1/databases", {"name": name, "password": PASSWORD, "source": source})


def count_report_rows(cluster, name):
    with cluster.connect(name) as connection:
        return connection.execute("SELECT count(*) FROM report").fetchone()[0]


def check():
    with Minio(BASE_PORT + 95) as minio, Cluster("--backup-url", minio.get_url(), "--hot-ru-per-second", "1000000000") as cluster:
        cluster.create_database("shop")
        reporter, writer = cluster.connect("shop", 0), cluster.connect("shop", 1)
        writer.execute(SCHEMA)
        for run, snapshot_delay in enumerate(SNAPSHOT_DELAYS, 1):
            commit_time = time.time() + 9
            report_thread = threading.Thread(target=reporter.execute, args=("SELECT write_report(%s, to_timestamp(%s))", [run, commit_time]))
            report_thread.start()
            time.sleep(1)
            # This row conflicts with nothing, but makes the validation scan the table.
            writer.execute("INSERT INTO event VALUES (%s, 0)", [-run])
            wait_for_upload(cluster)
            if OUTAGE_SECONDS:
                minio.process.send_signal(signal.SIGSTOP)
            time.sleep(max(0, commit_time + (-0.5 if IS_CONTROL else snapshot_delay) - time.time()))
            status, snapshot = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})
            print(f"run {run}: status {status} after {time.time() - commit_time:.2f} s; the commit is running: {report_thread.is_alive()}")
            if OUTAGE_SECONDS:
                report_thread.join()
                time.sleep(OUTAGE_SECONDS if status == 201 else 0)
                minio.process.send_signal(signal.SIGCONT)
                wait_for_upload(cluster, 120)
                if status == 201:
                    status, body = clone_snapshot(cluster, "copy", snapshot)
                    return None if status == 201 else f"a snapshot got 201 in an outage of {OUTAGE_SECONDS} s, but its clone gets {status}: {body['detail']}"
                return None
            assert status == 201, (status, snapshot)
            assert clone_snapshot(cluster, f"early{run}", snapshot)[0] == 201
            report_thread.join()
            assert clone_snapshot(cluster, f"late{run}", snapshot)[0] == 201
            row_counts = [count_report_rows(cluster, f"{name}{run}") for name in ("early", "late")]
            if row_counts[0] != row_counts[1]:
                return f"two clones of snapshot {snapshot['id']} have {row_counts[0]} and {row_counts[1]} rows in table report"
            elif IS_CONTROL:
                return None


run_case(check)
