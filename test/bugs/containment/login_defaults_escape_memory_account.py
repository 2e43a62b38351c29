"""The default settings of idle sessions keep a query node within its --memory (docs/sql.md, Limits).

Three databases each have one default of 250 kB from ALTER DATABASE SET, within the limit of 256 KiB, and open 850 connections, within
the limits on connections. The control assigns the same value with SET. Any login or statement may be refused.
"""
import collections
import resource

import psycopg2

from cluster import Cluster, IS_CONTROL, run_case
from node_memory import MemoryMonitor, describe_excess

MEMORY_MIB, DATABASE_COUNT, CONNECTION_COUNT = 512, 3, 850
ASSIGNMENT = f"SET app.configuration = '{'x' * 250_000}'"


def check():
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    with Cluster("--query-nodes", "1", "--node-memory", f"{MEMORY_MIB}MiB") as cluster:
        monitor, pool, outcomes = MemoryMonitor(cluster), [], collections.Counter()
        names = [f"app_{index}" for index in range(DATABASE_COUNT)]
        for name in names:
            cluster.create_database(name)
            if not IS_CONTROL:
                with cluster.connect(name) as connection:
                    connection.execute(f"ALTER DATABASE {name} {ASSIGNMENT}")
        for name in names * CONNECTION_COUNT:
            try:
                pool.append(psycopg2.connect(cluster.get_url(name)))
                pool[-1].autocommit = True
                pool[-1].cursor().execute(ASSIGNMENT if IS_CONTROL else "SELECT 1")
                outcomes["ok"] += 1
            except psycopg2.Error as error:
                outcomes[error.pgcode or str(error)[-60:]] += 1
        print("connections:", dict(outcomes))
        return describe_excess(cluster, monitor, MEMORY_MIB)


run_case(check)
