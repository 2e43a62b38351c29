"""Promise: whichever step of an upload crashes, `backup restore` returns a prefix of each database's commits.

One export has two extents: the small base image of a restore in place, and the large load that follows it. The second is
written first, to an archive. If the cluster is lost before the first is written, `backup restore` fails for the database on
every attempt, although the store has its state of a few seconds earlier. CONTROL=1 lets both objects reach the store.
"""
import threading

from backup_helpers import Minio, run_restore, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from store_proxy import StoreProxy


def check():
    with Minio(BASE_PORT + 95) as minio:
        with StoreProxy(BASE_PORT + 96, minio.port) as proxy, Cluster("--backup-url", minio.get_url(proxy.port)) as cluster:
            cluster.create_database("shop")
            cluster.connect("shop").execute("CREATE TABLE item (id serial PRIMARY KEY, body text); INSERT INTO item (body) VALUES ('old')")
            snapshot_id = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[1]["id"]
            wait_for_upload(cluster)
            has_archive, has_stalled = threading.Event(), threading.Event()

            def stall_upload_after_archive(method, path):
                if method == "PUT" and "/archives/" in path:
                    has_archive.set()
                elif method == "PUT" and "/recent/" in path and has_archive.is_set() and not IS_CONTROL:
                    has_stalled.set()
                return has_stalled.is_set()

            proxy.should_stall = stall_upload_after_archive
            assert cluster.call_admin("POST", "/v1/databases/shop/restore", {"snapshot_id": snapshot_id})[0] == 200
            cluster.connect("shop").execute("INSERT INTO item (body) SELECT md5(g::text) || md5((-g)::text) FROM generate_series(1, 80000) g")
            # A correct order of the objects has no PUT to stall.
            if IS_CONTROL or not has_stalled.wait(10):
                wait_for_upload(cluster)
        with Cluster("--backup-url", minio.get_url()) as cluster:
            exit_status, report, _ = run_restore(cluster, minio.get_url())
            if cluster.call_admin("GET", "/v1/databases/shop")[0] != 200:
                return f"shop was not restored; exit status {exit_status}, failures {report.get('failures')}"
            row_count = cluster.connect("shop").execute("SELECT count(*) FROM item").fetchone()[0]
            if row_count not in (1, 80001):
                return f"shop has {row_count} rows, expected 1 or 80001"


run_case(check)
