"""Promise: a query node stays within --memory.

One connection sends DO blocks that differ in one literal and read a view with a large plan. The shared plan cache weighs
each block by the length of its body, so it keeps all of their plans, also after the database is deleted.
The control sends the same queries without DO. Any statement may be refused.
"""
import os
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from node_memory import MemoryMonitor, describe_excess, get_resident_mib

MEMORY_MIB = int(os.environ.get("MEMORY_MIB", "512"))
STATEMENT_COUNT = MEMORY_MIB // 2
TIMEOUT_SECONDS = MEMORY_MIB // 5


def check():
    with Cluster("--query-nodes", "1", "--node-memory", f"{MEMORY_MIB}MiB") as cluster:
        monitor = MemoryMonitor(cluster)
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id int PRIMARY KEY)")
        connection.execute("CREATE VIEW level_0 AS SELECT id FROM item")
        for level in range(1, 10):
            connection.execute(f"CREATE VIEW level_{level} AS SELECT * FROM level_{level - 1} UNION ALL SELECT * FROM level_{level - 1}")
        deadline, refusal_count = time.monotonic() + TIMEOUT_SECONDS, 0
        for index in range(STATEMENT_COUNT):
            query = f"FROM level_9 WHERE id = {index}"
            try:
                connection.execute(f"SELECT {query}" if IS_CONTROL else f"DO $$ BEGIN PERFORM {query}; END $$")
            except psycopg.OperationalError:
                refusal_count += 1
            if connection.closed or monitor.get_peak_mib("query") > 1.1 * MEMORY_MIB or time.monotonic() > deadline:
                break
        print(f"{index + 1} statements, {refusal_count} refused")
        connection.close()
        violation = describe_excess(cluster, monitor, MEMORY_MIB)
        if violation and get_resident_mib(cluster.get_nodes("query")[0]["pid"]):
            cluster.call_admin("DELETE", "/v1/databases/shop")
            time.sleep(3)
            print("after the deletion of the database:", get_resident_mib(cluster.get_nodes("query")[0]["pid"]), "MiB")
        return violation


run_case(check)
