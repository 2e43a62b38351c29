"""Promise: commits reach a reachable store within 10 s, and a short outage loses no history.

One PUT of an extent above 4 MiB gets no answer; every other request succeeds. That upload has only the job's timeout of 15
minutes, and holds back the database's backup until then, or until its leader changes. The script kills the cluster
OBSERVATION_SECONDS after a later commit, and expects that commit from `backup restore`. OBSERVATION_SECONDS=930 waits for
the retry, and shows the gap. CONTROL=1 stalls the PUT of a small extent, which is repeated after 30 s.
"""
import os
import threading
import time

from backup_helpers import Minio, get_timestamp, run_restore, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from store_proxy import StoreProxy

OBSERVATION_SECONDS = int(os.environ.get("OBSERVATION_SECONDS", "45"))


def check():
    with Minio(BASE_PORT + 95) as minio:
        # These flags keep the load from moving the database's leader.
        with StoreProxy(BASE_PORT + 96, minio.port) as proxy, Cluster("--backup-url", minio.get_url(proxy.port), "--ranges-per-node=-1", "--hot-ru-per-second", "1000000000") as cluster:
            cluster.create_database("shop")
            connection = cluster.connect("shop")
            connection.execute("CREATE TABLE item (id serial PRIMARY KEY, body text)")
            wait_for_upload(cluster)
            has_stalled = threading.Event()

            def stall_first_upload(method, path):
                if method != "PUT" or "/reviews/" in path or has_stalled.is_set():
                    return False
                has_stalled.set()
                return True

            proxy.should_stall = stall_first_upload
            connection.execute("INSERT INTO item (body) SELECT md5(g::text) || md5((-g)::text) FROM generate_series(1, %s) g", [10 if IS_CONTROL else 100_000])
            assert has_stalled.wait(30), "no PUT within 30 s"
            connection.execute("INSERT INTO item (body) VALUES ('after the stall')")
            expected_count, timestamp = connection.execute("SELECT count(*) FROM item").fetchone()[0], get_timestamp()
            time.sleep(OBSERVATION_SECONDS)
            cluster.create_database("neighbor")
            assert cluster.call_admin("POST", "/v1/databases/neighbor/snapshots", {})[0] == 201, "the store is unreachable"
        with Cluster("--backup-url", minio.get_url()) as cluster:
            exit_status, report, _ = run_restore(cluster, minio.get_url(), "--timestamp", timestamp)
            if exit_status != 0:
                return f"after one unanswered PUT, `backup restore` fails: {report.get('failures')}"
            row_count = cluster.connect("shop").execute("SELECT count(*) FROM item").fetchone()[0]
            if row_count != expected_count:
                return f"{OBSERVATION_SECONDS} s after one unanswered PUT, the backup has {row_count} of {expected_count} rows, although the store is reachable"


run_case(check)
