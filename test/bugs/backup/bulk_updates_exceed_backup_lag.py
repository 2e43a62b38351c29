"""Target (docs/backup.md, Lag): every commit reaches the store within 10 s, and a fleet restore lacks at most 10 s.

Eight databases each rewrite 40,000 rows in a loop, and record a heartbeat every 0.5 s. A ninth has only the heartbeat. The cluster
is lost when its lag reaches 13 s, or after 60 s. No other fault is involved. CONTROL=1 rewrites 400 rows.
"""
import contextlib
import os
import threading
import time

import psycopg

from backup_helpers import Heartbeats, get_backup_metrics, run_restore
from cluster import Cluster, IS_CONTROL, run_case

BULK_NAMES = [f"bulk{index}" for index in range(8)]
ROW_COUNT = 400 if IS_CONTROL else 40_000


def rewrite_rows(connection):
    with contextlib.suppress(psycopg.OperationalError):
        connection.execute("INSERT INTO item SELECT g, g, repeat(md5(g::text), 8) FROM generate_series(1, %s::int) g", [ROW_COUNT])
        while True:
            connection.execute("UPDATE item SET rank = rank + 1, body = repeat(md5(body), 8)")
            time.sleep(1 if IS_CONTROL else 0)


def send_heartbeats(heartbeats):
    with contextlib.suppress(psycopg.OperationalError):
        while True:
            heartbeats.insert_row()
            time.sleep(0.5)


def check():
    with Cluster("--node-memory", "2GiB") as cluster:
        store, heartbeats = os.path.join(cluster.directory, "backup"), {}
        for name in ["quiet", *BULK_NAMES]:
            cluster.create_database(name)
            connection = cluster.connect(name)
            connection.execute("CREATE TABLE item (id int PRIMARY KEY, rank int, body text); CREATE INDEX ON item (rank); CREATE TABLE heartbeat (sent_time float8)")
            heartbeats[name] = Heartbeats(connection)
            threading.Thread(target=send_heartbeats, args=(heartbeats[name],), daemon=True).start()
        time.sleep(5)
        for index, name in enumerate(BULK_NAMES):
            threading.Thread(target=rewrite_rows, args=(cluster.connect(name, index % 2),), daemon=True).start()
        deadline = time.monotonic() + (20 if IS_CONTROL else 60)
        while time.monotonic() < deadline and max(get_backup_metrics(cluster, "lag_seconds")) < 13:
            time.sleep(0.3)
        cluster.kill_all()
        with Cluster("--backup-url", store) as new_cluster:
            assert run_restore(new_cluster, store)[0] == 0
            lost_seconds = {name: round(sent.measure_lost_seconds(new_cluster.connect(name)), 1) for name, sent in heartbeats.items()}
            print("lost seconds:", lost_seconds)
            if max(lost_seconds.values()) > 10:
                return f"without a fault, `backup restore` lacks the acknowledged commits of {max(lost_seconds.values())} s"


run_case(check)
