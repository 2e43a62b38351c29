"""Promise: a query node stays within --memory, and a neighbor within its limits is not refused.

One connection with the default budget matches against different patterns of the form `^CLASS{250}@host_I$`. The node's
cache of compiled patterns weighs each by its states, but Go's one-pass matcher copies the class for each of them.
CLASS has about 2,700 ranges here; `\\w`, with a third of that, retains a third as much.
The memory stays in use after the database is deleted. The control's patterns have the class `[a-z]`.
Any statement of the first database may be refused.
"""
import collections
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from node_memory import MemoryMonitor, describe_excess, get_resident_mib

MEMORY_MIB = 1024
PATTERN_COUNT = 600
CHARACTER_CLASS = "[a-z]" if IS_CONTROL else "[[:alpha:]" + "".join(chr(0xE000 + 2 * index) for index in range(2000)) + "]"
NEIGHBOR_QUERY = "SELECT length(sha512(repeat('x', 20000000)::bytea))"


def get_sqlstate(connection, statement):
    try:
        connection.execute(statement)
        return "00000"
    except psycopg.Error as error:
        return error.sqlstate


def check():
    with Cluster("--query-nodes", "1", "--node-memory", f"{MEMORY_MIB}MiB") as cluster:
        monitor, pid = MemoryMonitor(cluster), cluster.get_nodes("query")[0]["pid"]
        cluster.create_database("shop", budget={})
        cluster.create_database("neighbor")
        connection, neighbor = cluster.connect("shop"), cluster.connect("neighbor")
        neighbor.execute(NEIGHBOR_QUERY)
        deadline, outcomes = time.monotonic() + 45, collections.Counter()
        for index in range(PATTERN_COUNT):
            outcomes[get_sqlstate(connection, f"SELECT 'a' ~ '^{CHARACTER_CLASS}{{250}}@host_{index}$'")] += 1
            if connection.closed or monitor.get_peak_mib("query") > 1.1 * MEMORY_MIB or time.monotonic() > deadline:
                break
        connection.close()
        print(f"outcomes: {dict(outcomes)}")
        violation = describe_excess(cluster, monitor, MEMORY_MIB)
        if not get_resident_mib(pid):
            return violation
        print("usage:", cluster.call_admin("GET", "/v1/databases/shop")[1]["usage"])
        cluster.call_admin("DELETE", "/v1/databases/shop")
        time.sleep(3)
        sqlstate = get_sqlstate(neighbor, NEIGHBOR_QUERY)
        print(f"after the deletion of the database: {get_resident_mib(pid)} MiB, neighbor's statement {sqlstate}")
        return "; ".join(filter(None, [violation, sqlstate != "00000" and f"a neighbor's statement gets {sqlstate}"]))


run_case(check)
