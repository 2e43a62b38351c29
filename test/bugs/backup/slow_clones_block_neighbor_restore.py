"""A restore of a tiny database does not wait for the end of other databases' clones.

docs/guarantees.md: a database keeps a bounded latency whatever its neighbors do.

16 clones of a snapshot of 4 MB read from a store that sends 100 kB/s per connection, which stands for large clones on a fast link.
A restore of one row in another database must end long before them.

CONTROL=1 starts 15 clones.
"""
import concurrent.futures
import os
import time

from backup_helpers import Minio
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from store_proxy import StoreProxy

CLONE_COUNT, MAX_RESTORE_SECONDS = 15 if IS_CONTROL else 16, 15


def create_snapshot(cluster, name, size):
    cluster.create_database(name)
    with cluster.connect(name) as connection:
        connection.execute("CREATE TABLE item (content bytea)")
        connection.execute("INSERT INTO item VALUES (%b)", [os.urandom(size)])
    return cluster.call_admin("POST", f"/v1/databases/{name}/snapshots", {})[1]["id"]


def check():
    with (concurrent.futures.ThreadPoolExecutor(CLONE_COUNT) as executor, Minio(BASE_PORT + 95) as minio, StoreProxy(BASE_PORT + 96, minio.port) as proxy,
          Cluster("--storage-nodes", "1", "--query-nodes", "1", "--backup-url", minio.get_url(proxy.port)) as cluster):
        source = {"database": "template", "snapshot_id": create_snapshot(cluster, "template", 4_000_000)}
        snapshot_id = create_snapshot(cluster, "shop", 0)
        proxy.response_bytes_per_second = 1e5
        clones = [executor.submit(cluster.call_admin, "POST", "/v1/databases", {"name": f"preview{index}", "source": source}, timeout=300)
                  for index in range(CLONE_COUNT)]
        time.sleep(5)
        assert not any(clone.done() for clone in clones)
        start_time = time.monotonic()
        status, body = cluster.call_admin("POST", "/v1/databases/shop/restore", {"snapshot_id": snapshot_id}, timeout=300)
        duration = time.monotonic() - start_time
        print(f"restore: {status} after {duration:.1f} s")
        proxy.response_bytes_per_second = float("inf")
        assert [clone.result()[0] for clone in clones] == [201] * CLONE_COUNT
        if status != 200 or duration > MAX_RESTORE_SECONDS:
            return f"the restore of one row got {status} after {duration:.0f} s beside {CLONE_COUNT} clones of another database: {body}"
    return None


run_case(check)
