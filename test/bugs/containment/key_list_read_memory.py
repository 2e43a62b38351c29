"""Promise: a database gets an eighth of --memory, and a query node stays within --memory.

Ten connections of one database each read 200 rows of 1 MB once, with `WHERE id IN (...)`. The query node
fetches the rows of up to 512 keys before it charges any of them. The control reads the same rows with BETWEEN.
Any statement may be refused.
"""
import collections
import concurrent.futures

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from node_memory import MemoryMonitor, describe_excess

MEMORY_MIB = 1024
ROW_COUNT, CONNECTION_COUNT = 200, 10
CONDITION = f"id BETWEEN 0 AND {ROW_COUNT - 1}" if IS_CONTROL else f"id IN ({', '.join(map(str, range(ROW_COUNT)))})"


def read_rows(connection):
    """Returns the SQLSTATE."""
    try:
        connection.execute(f"SELECT id, length(content) FROM attachment WHERE {CONDITION}")
        return "00000"
    except psycopg.Error as error:
        return error.sqlstate


def check():
    with Cluster("--query-nodes", "1", "--node-memory", f"{MEMORY_MIB}MiB") as cluster:
        cluster.create_database("shop")
        pool = [cluster.connect("shop") for _ in range(CONNECTION_COUNT)]
        pool[0].execute("CREATE TABLE attachment (id int PRIMARY KEY, content text)")
        for start in range(0, ROW_COUNT, 10):
            pool[0].execute(f"INSERT INTO attachment SELECT g, repeat('x', 1000000) FROM generate_series({start}, {start + 9}) g")
        monitor = MemoryMonitor(cluster)
        with concurrent.futures.ThreadPoolExecutor(CONNECTION_COUNT) as executor:
            print("outcomes:", dict(collections.Counter(executor.map(read_rows, pool))))
        return describe_excess(cluster, monitor, MEMORY_MIB)


run_case(check)
