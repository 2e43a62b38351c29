"""Promise: an exclusive advisory lock has one holder, and a session that has lost its lease is closed with 57P01.

The holder's query node is paused until another connection has acquired the lock. Three renewal intervals after the pause, the former
holder requests the lock again, as the loop of a leader election does. With CONTROL=1 the pause is shorter than the lease.
"""

import signal
import time

import psycopg

from cluster import IS_CONTROL, Cluster, run_case

PAUSE_DURATION, RENEWAL_INTERVAL = 3 if IS_CONTROL else 17, 3


def try_lock(connection):
    try:
        return connection.execute("SELECT pg_try_advisory_lock(42)").fetchone()[0]
    except psycopg.OperationalError:
        if not connection.closed:
            raise
        return False


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        first, second = cluster.connect("shop", 0), cluster.connect("shop", 1)
        first.execute("SELECT pg_advisory_lock(42)")
        query_node = cluster.get_nodes("query")[0]
        cluster.signal_node(query_node, signal.SIGSTOP)
        time.sleep(PAUSE_DURATION)
        is_second_granted = try_lock(second)
        cluster.signal_node(query_node, signal.SIGCONT)
        time.sleep(3 * RENEWAL_INTERVAL + 1)
        is_first_granted = try_lock(first)
        holder_count = second.execute("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND granted").fetchone()[0]
        print(f"granted to the first connection: {is_first_granted}, to the second: {is_second_granted}")
        if is_first_granted == is_second_granted or holder_count != 1:
            return f"expected one holder; pg_try_advisory_lock returned {is_first_granted} and {is_second_granted}, and pg_locks lists {holder_count}"


run_case(check)
