"""The shared advisory locks of a killed query node whose clock was ahead all expire within one lease (docs/sql.md, Advisory locks).

The script offsets that node's CLOCK_REALTIME. CONTROL=1 leaves its clock right.
"""
import time

from clock_offset import set_clock_offset
from cluster import Cluster, IS_CONTROL, run_case

SKEW_SECONDS, TIMEOUT_SECONDS, HOLDER_COUNT = 3600, 45, 10


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        node = cluster.get_nodes("query")[1]
        set_clock_offset([node["pid"]], 0 if IS_CONTROL else SKEW_SECONDS)
        holders, waiter = [cluster.connect("shop", 1) for _ in range(HOLDER_COUNT)], cluster.connect("shop", 0)
        for holder in holders:
            holder.execute("SELECT pg_advisory_lock_shared(1)")
        cluster.kill_node(node)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not waiter.execute("SELECT pg_try_advisory_lock(1)").fetchone()[0]:
            if time.monotonic() > deadline:
                return f"the lock of {HOLDER_COUNT} sessions is still granted {TIMEOUT_SECONDS} s after their query node was killed"
            time.sleep(0.5)
        return None


run_case(check)
