"""Promise: a query node stays within --memory, and a neighbor within its limits is not refused.

Two connections of a database send different short queries on a view that holds a literal of 2 MB. Each plan has its own
copy of the literal, which the shared plan cache does not weigh. The memory stays in use after the database is deleted,
and the watchdog then ends the statements of other databases with 53200.
The control has a literal of 2 kB. Any statement of the first database may be refused.
"""
import contextlib
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from node_memory import MemoryMonitor, describe_excess, get_resident_mib

MEMORY_MIB = 1024
QUERY_COUNT = 1200
NEIGHBOR_QUERY = "SELECT length(sha512(repeat('x', 20000000)::bytea))"


def count_neighbor_failures(cluster):
    failure_count = 0
    with cluster.connect("neighbor") as connection:
        for _ in range(5):
            try:
                connection.execute(NEIGHBOR_QUERY)
            except psycopg.OperationalError as error:
                print("neighbor:", error.sqlstate, error.diag.message_detail)
                failure_count += 1
    return failure_count


def check():
    with Cluster("--query-nodes", "1", "--node-memory", f"{MEMORY_MIB}MiB") as cluster:
        monitor = MemoryMonitor(cluster)
        cluster.create_database("shop")
        cluster.create_database("neighbor")
        if count_neighbor_failures(cluster):
            raise RuntimeError("the neighbor's query fails on an idle node")
        pool = [cluster.connect("shop"), cluster.connect("shop")]
        pool[0].execute(f"CREATE VIEW terms AS SELECT text '{'x' * (2000 if IS_CONTROL else 2_000_000)}' AS body")
        deadline = time.monotonic() + 50
        for index in range(QUERY_COUNT):
            for connection in pool:
                with contextlib.suppress(psycopg.OperationalError):
                    connection.execute(f"SELECT octet_length(body) AS size_{index} FROM terms")
            if monitor.get_peak_mib("query") > 1.1 * MEMORY_MIB or time.monotonic() > deadline:
                break
        for connection in pool:
            connection.close()
        print(f"{index + 1} query texts")
        if violation := describe_excess(cluster, monitor, MEMORY_MIB):
            if not get_resident_mib(cluster.get_nodes("query")[0]["pid"]):
                return violation
        cluster.call_admin("DELETE", "/v1/databases/shop")
        time.sleep(3)
        print("after the deletion of the database:", get_resident_mib(cluster.get_nodes("query")[0]["pid"]), "MiB")
        failure_count = count_neighbor_failures(cluster)
        return "; ".join(filter(None, [violation, failure_count and f"{failure_count} of 5 statements of a neighbor failed"]))


run_case(check)
