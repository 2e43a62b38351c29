"""Promise: a database gets 53200 only for its own query memory.

A neighbor runs a count over a cross join, which needs almost no memory, until its statement_timeout. Another database
grows the heap outside its account, by short statements: SAVEPOINT and set_config of 250 kB. Its statements may be refused.
The control sets values of 250 bytes.
"""
import contextlib
import threading

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from node_memory import MemoryMonitor

SAVEPOINT_COUNT, VALUE_SIZE = 2400, 250 if IS_CONTROL else 250_000


def grow_heap(connection):
    with contextlib.suppress(psycopg.Error):
        connection.execute("BEGIN")
        for index in range(SAVEPOINT_COUNT):
            connection.execute(f"SAVEPOINT step; SELECT length(set_config('app.state', repeat('x', {VALUE_SIZE}) || {index}, false))")


def check():
    with Cluster("--query-nodes", "1") as cluster:
        monitor = MemoryMonitor(cluster)
        cluster.create_database("neighbor")
        cluster.create_database("runaway")
        neighbor, runaway = cluster.connect("neighbor"), cluster.connect("runaway")
        neighbor.execute("SET statement_timeout = '15s'")
        grower = threading.Timer(0.5, grow_heap, [runaway])
        grower.start()
        try:
            neighbor.execute("SELECT count(*) FROM (SELECT generate_series(1, 100000000) a) a, generate_series(1, 1000) b WHERE (a + b) % 7 = a % 11")
            raise RuntimeError("the cross join has ended before its timeout")
        except psycopg.Error as error:
            sqlstate, detail = error.sqlstate, error.diag.message_detail
        grower.join()
        print(f"neighbor: {sqlstate}; peak of the query node {monitor.get_peak_mib('query')} MiB; the other block is {runaway.info.transaction_status.name}")
        if sqlstate != "57014":
            return f"the neighbor's statement got {sqlstate} ({detail}) for another database's memory"


run_case(check)
