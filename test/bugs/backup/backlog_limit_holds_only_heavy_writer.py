"""Promise (docs/backup.md, Lag): above --backup-backlog-limit only the heaviest writer waits, before it takes locks, and not for a failing store.

The limit is 4 MiB, and the link to a healthy store carries 500 kB/s. `bulk` commits 12 MB. Its reads and advisory locks continue, as do the commits of `shop`, while each
form of its writes waits without effect. The store then fails and returns, and the cluster is lost once `restorable_through` has passed the last commit.
CONTROL=1 keeps the default limit, under which nothing waits.
"""
import os

import psycopg

from backup_helpers import Minio, check_last_commits, get_backup_metrics, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from link_limiter import LinkLimiter

WRITES = [
    ["INSERT INTO item VALUES (2)"], ["UPDATE item SET id = 2 WHERE id = 1"], ["CREATE TABLE other (id int)"], ["INSERT INTO event DEFAULT VALUES"],
    ["BEGIN", "SELECT FROM item WHERE id = 1 FOR UPDATE"], ["BEGIN", "SELECT count(*) FROM item", "INSERT INTO item VALUES (2)", "COMMIT"]]


def is_timed_out(cluster, name, statements, timeout_ms):
    with cluster.connect(name) as connection:
        connection.execute(f"SET statement_timeout = {timeout_ms}")
        try:
            for statement in statements:
                connection.execute(statement)
        except psycopg.errors.QueryCanceled:
            return True
        finally:
            connection.execute("ROLLBACK")
    return False


def check():
    flags = [] if IS_CONTROL else ["--storage-flag=--backup-backlog-limit=4MiB"]
    with (Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as link,
          Cluster("--storage-nodes", "1", "--query-nodes", "1", "--backup-url", minio.get_url(link.port), *flags) as cluster):
        for name in ("bulk", "shop"):
            cluster.create_database(name)
            cluster.connect(name).execute("CREATE TABLE item (id int, content bytea); INSERT INTO item VALUES (1); CREATE TABLE event (id serial)")
        wait_for_upload(cluster)
        link.bytes_per_second, connection = 5e5, cluster.connect("bulk")
        connection.execute("INSERT INTO item VALUES (3, %b)", [os.urandom(12_000_000)])
        for statements in WRITES:
            if is_timed_out(cluster, "bulk", statements, 20_000 if IS_CONTROL else 1000) == IS_CONTROL and get_backup_metrics(cluster, "backlog_bytes")[0]:
                return f"{statements} {'waited below' if IS_CONTROL else 'did not wait above'} the limit"
        for name, statement in [("shop", "INSERT INTO item VALUES (0)"), ("bulk", "SELECT id FROM item"), ("bulk", "SELECT pg_advisory_lock(1)")]:
            if is_timed_out(cluster, name, [statement], 10_000):
                return f"{statement} in {name} waited for the backup"
        minio.kill()
        if is_timed_out(cluster, "bulk", ["INSERT INTO item VALUES (0)"], 30_000):
            return "a commit waited for 30 s while the store was down"
        link.bytes_per_second = float("inf")
        minio.start()
        return check_last_commits(cluster, minio.get_url(), ["bulk", "shop"])


run_case(check)
