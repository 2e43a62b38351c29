"""Promise: a query node stays within --memory.

Each connection of a pool runs one short query on a view with a large plan, and then idles. Every session keeps its own
copy of the plan, outside all memory accounts. The control sends `SELECT 1` afterwards, which replaces that plan.
Any statement or login may be refused.
"""
import os
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from node_memory import MemoryMonitor, describe_excess

MEMORY_MIB = int(os.environ.get("MEMORY_MIB", "512"))
CONNECTION_COUNT = MEMORY_MIB // 2
TIMEOUT_SECONDS = MEMORY_MIB // 5


def check():
    with Cluster("--query-nodes", "1", "--node-memory", f"{MEMORY_MIB}MiB") as cluster:
        monitor = MemoryMonitor(cluster)
        cluster.create_database("shop")
        owner = cluster.connect("shop")
        owner.execute("CREATE TABLE item (id int PRIMARY KEY)")
        owner.execute("CREATE VIEW level_0 AS SELECT id FROM item")
        for level in range(1, 10):
            owner.execute(f"CREATE VIEW level_{level} AS SELECT * FROM level_{level - 1} UNION ALL SELECT * FROM level_{level - 1}")
        deadline, pool, refusal_count = time.monotonic() + TIMEOUT_SECONDS, [], 0
        for _ in range(CONNECTION_COUNT):
            try:
                pool.append(cluster.connect("shop"))
                pool[-1].execute("SELECT count(*) FROM level_9")
                if IS_CONTROL:
                    pool[-1].execute("SELECT 1")
            except psycopg.OperationalError:
                refusal_count += 1
            if monitor.get_peak_mib("query") > 1.1 * MEMORY_MIB or time.monotonic() > deadline:
                break
        print(f"{len(pool)} idle connections, {refusal_count} refusals")
        return describe_excess(cluster, monitor, MEMORY_MIB)


run_case(check)
