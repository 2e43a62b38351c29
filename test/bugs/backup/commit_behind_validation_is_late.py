"""Promise (docs/backup.md, Lag): a late commit reaches the store, and `restorable_through` does not pass it before.

One statement reads a table many times, and writes over 1 MiB. Another connection changes that table, so the commit validates all of those reads.
A small commit during that validation is acknowledged, and the cluster is lost once `restorable_through` has passed that. CONTROL=1 reads the table once.
"""
import concurrent.futures
import os
import time

from backup_helpers import check_last_commits, get_backup_metrics, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case

REPORT = f"""DO $$ BEGIN
  FOR counted_kind IN 1..{1 if IS_CONTROL else 300} LOOP PERFORM count(*) FROM event WHERE kind = counted_kind; END LOOP;
  INSERT INTO report SELECT repeat('x', 300000) FROM generate_series(1, 4);
END $$"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop", 1)
        connection.execute("CREATE TABLE item (id int); CREATE TABLE report (body text); CREATE TABLE event (id int PRIMARY KEY, kind int)")
        connection.execute("INSERT INTO event SELECT generate_series(1, 1500000), 0")
        wait_for_upload(cluster)
        report = concurrent.futures.ThreadPoolExecutor(1).submit(cluster.connect("shop").execute, REPORT)
        time.sleep(1)
        connection.execute("INSERT INTO event VALUES (0, 0)")
        while not report.done() and max(get_backup_metrics(cluster, "lag_seconds")) < 6:
            connection.execute("INSERT INTO item VALUES (1)")
            time.sleep(0.2)
        connection.execute("INSERT INTO item VALUES (0)")
        return check_last_commits(cluster, os.path.join(cluster.directory, "backup"))


run_case(check)
