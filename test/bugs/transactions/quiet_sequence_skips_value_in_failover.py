"""A quiet sequence skips no value if its leader crashes during an allocation (docs/transactions.md: Sequences).

The followers pause for 0.3 s, so that the leader is killed after it has sent them the allocation of 3, and before its reply. The next leader commits
that entry, and the query node sends the request again. CONTROL=1 kills the leader before the statement.
"""
import concurrent.futures
import signal
import time

from cluster import Cluster, IS_CONTROL, run_case
from helpers import get_leader, wait_until_replicated


def check():
    with Cluster("--query-nodes", "1") as cluster, concurrent.futures.ThreadPoolExecutor(1) as pool:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE SEQUENCE invoice_number")
        wait_until_replicated(cluster, min_range_count=1)

        def allocate_value():
            return connection.execute("SELECT nextval('invoice_number')").fetchone()[0]

        values, leader = [allocate_value(), allocate_value()], get_leader(cluster, "shop")
        followers = [node for node in cluster.get_nodes("storage") if node is not leader]
        for node in followers:
            cluster.signal_node(node, signal.SIGSTOP)
        if IS_CONTROL:
            cluster.kill_node(leader)
        time.sleep(0.05)
        allocation = pool.submit(allocate_value)
        time.sleep(0.25)
        cluster.kill_node(leader)
        for node in followers:
            cluster.signal_node(node, signal.SIGCONT)
        values.append(allocation.result())
        return None if values == [1, 2, 3] else f"three successful calls of nextval returned {values}, expected [1, 2, 3]"


run_case(check)
