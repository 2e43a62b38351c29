"""Promise (docs/backup.md): `backup restore` accepts the new store once `backup set-store` has finished.

Two commands request the same store. The first write of one stalls, and is repeated after the other has finished. CONTROL=1 stalls no write.
"""
import threading
from concurrent.futures import ThreadPoolExecutor

from backup_helpers import Minio, run_restore, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from store_change import set_store
from store_proxy import StoreProxy


def check():
    first_write = threading.Event()

    def should_stall(method, path):
        if method != "PUT" or first_write.is_set():
            return False
        first_write.set()
        return not IS_CONTROL

    with Minio(BASE_PORT + 95) as minio, StoreProxy(BASE_PORT + 96, minio.port) as proxy:
        with Cluster("--query-nodes", "1") as cluster, ThreadPoolExecutor() as pool:
            cluster.create_database("shop")
            wait_for_upload(cluster)
            proxy.should_stall = should_stall
            pool.submit(set_store, cluster, minio.get_url(proxy.port), check=False)
            assert first_write.wait(30)
            assert set_store(cluster, minio.get_url(proxy.port), check=False) == 0 or IS_CONTROL
        with Cluster("--query-nodes", "1") as restored:
            exit_status, _, error = run_restore(restored, minio.get_url())
            return f"the restore of the new store exited with {exit_status}: {error}" if exit_status else None


run_case(check)
