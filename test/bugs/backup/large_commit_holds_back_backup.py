"""Target (docs/backup.md, Lag): every commit reaches the store within 10 s, and a fleet restore lacks at most 10 s.

One UPDATE rewrites a table of ROW_COUNT rows, below the default storage budget. Another connection inserts an unrelated row every 0.2 s.
Those commits are uploaded only after all of the large one. No fault is involved before the cluster is lost. CONTROL=1 updates 1% of the rows.
"""
import contextlib
import os
import threading
import time

import psycopg

from backup_helpers import Heartbeats, get_backup_metrics, run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case

ROW_COUNT = int(os.environ.get("ROW_COUNT", "2000000"))
MAX_LAG_SECONDS = int(os.environ.get("MAX_LAG_SECONDS", "13"))


def update_rows(connection):
    with contextlib.suppress(psycopg.OperationalError):
        start_time = time.monotonic()
        connection.execute("UPDATE item SET rank = rank + 1 WHERE id <= %s", [ROW_COUNT // 100 if IS_CONTROL else ROW_COUNT])
        print(f"the UPDATE took {time.monotonic() - start_time:.0f} s")
        time.sleep(20)


def check():
    with Cluster() as cluster:
        store = os.path.join(cluster.directory, "backup")
        cluster.create_database("shop")
        writer = cluster.connect("shop", 1)
        writer.execute("CREATE TABLE item (id int PRIMARY KEY, rank int, body text); CREATE INDEX ON item (rank); CREATE TABLE heartbeat (sent_time float8 PRIMARY KEY)")
        for first_id in range(1, ROW_COUNT, 250_000):
            writer.execute("INSERT INTO item SELECT g, g, repeat(md5(g::text), 6) FROM generate_series(%s::int, %s::int) g", [first_id, first_id + 249_999])
        wait_for_upload(cluster)
        update_thread = threading.Thread(target=update_rows, args=(cluster.connect("shop"),), daemon=True)
        update_thread.start()
        heartbeats, lag_seconds = Heartbeats(writer), 0
        while update_thread.is_alive() and lag_seconds < MAX_LAG_SECONDS:
            heartbeats.insert_row()
            time.sleep(0.2)
            lag_seconds = max(lag_seconds, *get_backup_metrics(cluster, "lag_seconds"))
        print("usage:", cluster.call_admin("GET", "/v1/databases/shop")[1]["usage"])
        cluster.kill_all()
        with Cluster("--backup-url", store) as new_cluster:
            assert run_restore(new_cluster, store)[0] == 0
            lost_seconds = heartbeats.measure_lost_seconds(new_cluster.connect("shop"))
            print(f"lag_seconds reached {lag_seconds:.1f}, and the restore lacks {lost_seconds:.1f} s")
            if lost_seconds > 10:
                return f"without a fault, `backup restore` lacks the acknowledged commits of {lost_seconds:.1f} s"


run_case(check)
