"""Promise Q15: a query node stays within --memory.

A database has a schema of 7 MB. Each connection of a pool logs in after a schema change on the other query node, and then idles in a read-only
block with the catalog of its moment. The control changes nothing between the logins. Any statement or login may be refused.
"""
import contextlib
import os

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from node_memory import MemoryMonitor, describe_excess

MEMORY_MIB, CONNECTION_COUNT = 512, 100


def check():
    with Cluster("--node-memory", f"{MEMORY_MIB}MiB") as cluster:
        monitor, pool = MemoryMonitor(cluster), []
        cluster.create_database("shop")
        owner = cluster.connect("shop", 0)
        for index in range(70):
            owner.execute(f"CREATE FUNCTION get_text_{index}() RETURNS text LANGUAGE sql AS $$ SELECT '{os.urandom(50_000).hex()}' $$")
        while len(pool) < CONNECTION_COUNT and monitor.get_peak_mib("query") < 1.1 * MEMORY_MIB:
            if not IS_CONTROL:
                owner.execute(f"CREATE TABLE item_{len(pool)} (id int)")
            pool.append(None)
            with contextlib.suppress(psycopg.OperationalError):
                pool[-1] = cluster.connect("shop", 1)
                pool[-1].execute("BEGIN READ ONLY; SELECT length(get_text_0())")
        print(f"{len(pool)} open blocks")
        return describe_excess(cluster, monitor, MEMORY_MIB)


run_case(check)
