"""Promise (docs/backup.md): only a statement's own timeout or cancel request ends its wait for the first image after an upgrade.

b8828e1 creates a database of 35 MB. After the upgrade, the link to a healthy store carries 8 Mbit/s. An UPDATE without a timeout waits for its upload, and
the cluster is lost 11 s after the acknowledgment. By default, another session's UPDATE of that row has a statement_timeout. With the argument `shutdown`,
the query node gets SIGTERM. CONTROL=1 leaves out that timeout or signal.
"""
import concurrent.futures
import os
import signal
import sys
import time

from backup_helpers import Minio, run_restore, wait_for_upload
from cluster import BALTRADB, BASE_PORT, Cluster, IS_CONTROL, run_case
from link_limiter import LinkLimiter

TRIGGER = sys.argv[1] if len(sys.argv) > 1 else "batch"


def run_update(cluster, label, timeout_ms):
    with cluster.connect("shop") as connection:
        connection.execute(f"SET statement_timeout = {timeout_ms}")
        connection.execute(f"UPDATE account SET labels = lower(labels) || '{label}' WHERE id = 1")


def check():
    with Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as link:
        with Cluster("--query-nodes", "1", "--backup-url", minio.get_url(link.port), binary=os.environ["BALTRADB_RELEASED"]) as cluster:
            cluster.create_database("shop")
            connection = cluster.connect("shop")
            connection.execute("CREATE TABLE item (content bytea); CREATE TABLE account (id int PRIMARY KEY, labels text); INSERT INTO account VALUES (1, '')")
            for _ in range(35):
                connection.execute("INSERT INTO item VALUES (%b)", [os.urandom(1_000_000)])
            wait_for_upload(cluster)
            cluster.kill_all()
            cluster.binary, link.bytes_per_second = BALTRADB, 1e6
            cluster.start()
            pool, start_time = concurrent.futures.ThreadPoolExecutor(3), time.time()
            if TRIGGER == "batch":
                # The first statement claims the row, so that the next two share a batch.
                pool.submit(run_update, cluster, "a", 2000)
                time.sleep(0.5)
                pool.submit(run_update, cluster, "b", 0 if IS_CONTROL else 3000)
            update = pool.submit(run_update, cluster, "c", 0)
            if TRIGGER == "shutdown" and not IS_CONTROL:
                time.sleep(1)
                cluster.signal_node(cluster.get_nodes("query")[0], signal.SIGTERM)
            update.result()
            print(f"UPDATE was acknowledged after {time.time() - start_time:.1f} s")
            time.sleep(11)
            cluster.kill_all()
        with Cluster("--query-nodes", "1") as cluster:
            assert run_restore(cluster, minio.get_url())[0] == 0
            if "c" not in cluster.connect("shop").execute("SELECT labels FROM account").fetchone()[0]:
                return "`backup restore` lacks an update without a timeout that was acknowledged 11 s before the loss of the cluster"


run_case(check)
