"""Promise: a snapshot can be restored, `backup restore` returns each database, and a copy is reclaimed
only if its query node is silent for 30 s.

A copy renews its lease only when it sends rows. While it reads past a dropped table in the base image, it sends none. If
that takes over 30 s, every attempt fails. The proxy limits the store to 250 kB/s, so that a table of 10 MB stands for one of
4 GB at 100 MB/s. CONTROL=1 keeps the table, and reads the same image at the same rate.
"""
import concurrent.futures

from backup_helpers import Minio, run_restore, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from store_proxy import StoreProxy


def check():
    with Minio(BASE_PORT + 95) as minio, StoreProxy(BASE_PORT + 96, minio.port) as proxy, Cluster("--backup-url", minio.get_url(proxy.port)) as cluster:
        cluster.create_database("template")
        with cluster.connect("template") as connection:
            for table, row_count in ("item", 5_000), ("event", 150_000):
                connection.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, body text)")
                connection.execute(f"INSERT INTO {table} SELECT g, md5(g::text) || md5((-g)::text) FROM generate_series(1, {row_count}) g")
        # A clone starts with a base image, which a loaded database gets about two minutes later.
        cluster.create_database("shop", source={"database": "template"})
        if not IS_CONTROL:
            cluster.connect("shop").execute("DROP TABLE event")
        status, snapshot = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})
        assert status == 201, (status, snapshot)
        wait_for_upload(cluster)

        proxy.response_bytes_per_second = 250_000
        with Cluster(base_port=BASE_PORT + 100) as new_cluster, concurrent.futures.ThreadPoolExecutor() as pool:
            fleet_restore = pool.submit(run_restore, new_cluster, minio.get_url(proxy.port), "--database", "shop", "--skip-snapshots")
            status, body = cluster.call_admin("POST", "/v1/databases/shop/restore", {"snapshot_id": snapshot["id"]}, timeout=200)
            exit_status, report, _ = fleet_restore.result()
        if status != 200 or exit_status != 0:
            return f"the restore in place got {status} {body.get('detail')!r}; `backup restore` exited with {exit_status}: {report.get('failures')}"


run_case(check)
