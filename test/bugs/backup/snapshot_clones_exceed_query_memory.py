"""A query node stays within --memory during concurrent clones of a snapshot.

docs/guarantees.md says that a node stays within --memory, and docs/admin-api.md has no limit on concurrent clones or restores.

A database of 1 MB has recently inserted and deleted 60 MB. The operator creates 300 clones of its snapshot at once.

CONTROL=1 creates the same clones two at a time.
"""
import concurrent.futures

from cluster import Cluster, IS_CONTROL, run_case
from node_memory import MemoryMonitor, describe_excess

CLONE_COUNT = 300


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute("CREATE TABLE item (id serial PRIMARY KEY, body text)")
            for _ in range(6):
                connection.execute("INSERT INTO item (body) SELECT repeat('x', 2000) FROM generate_series(1, 5000)")
            connection.execute("DELETE FROM item WHERE id > 500")
        source = {"database": "shop", "snapshot_id": cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[1]["id"]}
        monitor = MemoryMonitor(cluster)
        with concurrent.futures.ThreadPoolExecutor(2 if IS_CONTROL else CLONE_COUNT) as pool:
            futures = [pool.submit(cluster.create_database, f"preview{index}", source=source) for index in range(CLONE_COUNT)]
        if not monitor.killed_indexes:
            for future in futures:
                future.result()
        return describe_excess(cluster, monitor, 1024)


run_case(check)
