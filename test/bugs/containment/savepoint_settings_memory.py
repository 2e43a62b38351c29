"""Promise: a query node stays within --memory.

One transaction block alternates SAVEPOINT and set_config of a 250 kB value, and never releases a savepoint. Each
savepoint keeps the settings of its moment, but is charged 512 bytes. The control releases each savepoint.
Any statement may be refused.
"""
import contextlib
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from node_memory import MemoryMonitor, describe_excess

MEMORY_MIB = 1024
SAVEPOINT_COUNT = 7000


def check():
    with Cluster("--query-nodes", "1", "--node-memory", f"{MEMORY_MIB}MiB") as cluster:
        monitor = MemoryMonitor(cluster)
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("BEGIN")
        deadline, refusal_count = time.monotonic() + 50, 0
        for index in range(SAVEPOINT_COUNT):
            try:
                connection.execute("SAVEPOINT attempt")
                connection.execute(f"SELECT set_config('app.context', repeat('x', 250000) || {index}, true) IS NULL")
                if IS_CONTROL:
                    connection.execute("RELEASE attempt")
            except psycopg.Error:
                refusal_count += 1
                with contextlib.suppress(psycopg.Error):
                    connection.execute("ROLLBACK TO attempt")
            if connection.closed or monitor.get_peak_mib("query") > 1.1 * MEMORY_MIB or time.monotonic() > deadline:
                break
        print(f"{index + 1} savepoints, {refusal_count} refusals")
        return describe_excess(cluster, monitor, MEMORY_MIB)


run_case(check)
