"""Promise: a query node stays within --memory.

Connections prepare and describe `SELECT *` of a wide table under new names, and stay below the limit of 10,000
statements each. A prepared statement keeps its description, but is charged only for its text.
The control selects one column. Any statement may be refused.
"""
import os
import time

from psycopg import pq

from cluster import Cluster, IS_CONTROL, run_case
from node_memory import MemoryMonitor, describe_excess

MEMORY_MIB = int(os.environ.get("MEMORY_MIB", "512"))
STATEMENT_COUNT, STATEMENTS_PER_CONNECTION = 16 * MEMORY_MIB, 4000
TIMEOUT_SECONDS = MEMORY_MIB // 5


def check():
    with Cluster("--query-nodes", "1", "--node-memory", f"{MEMORY_MIB}MiB") as cluster:
        monitor = MemoryMonitor(cluster)
        cluster.create_database("shop")
        cluster.connect("shop").execute(f"CREATE TABLE survey (id int PRIMARY KEY, {', '.join(f'answer_{number} int' for number in range(1500))})")
        deadline, pool, refusal_count = time.monotonic() + TIMEOUT_SECONDS, [], 0
        for index in range(STATEMENT_COUNT):
            if index % STATEMENTS_PER_CONNECTION == 0:
                pool.append(cluster.connect("shop"))
            name = f"statement_{index}".encode()
            pool[-1].pgconn.prepare(name, f"SELECT {'id' if IS_CONTROL else '*'} FROM survey WHERE id = {index}".encode())
            refusal_count += pool[-1].pgconn.describe_prepared(name).status != pq.ExecStatus.COMMAND_OK
            if pool[-1].closed or monitor.get_peak_mib("query") > 1.1 * MEMORY_MIB or time.monotonic() > deadline:
                break
        print(f"{index + 1} prepared statements on {len(pool)} connections, {refusal_count} refused")
        return describe_excess(cluster, monitor, MEMORY_MIB)


run_case(check)
