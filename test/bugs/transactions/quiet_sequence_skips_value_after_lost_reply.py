"""A quiet sequence skips no value if a reply is lost, another session allocates, and the leader then crashes (docs/transactions.md: Sequences).

Cause: only the crashed leader has read the record of the first delivery, which the second allocation has replaced.
CONTROL=1 keeps the leader.
"""
import concurrent.futures
import subprocess
import time

from cluster import Cluster, IS_CONTROL, run_case
from helpers import get_leader, wait_until_replicated
from partitioned_query_node import connect_when_ready, drop_packets, mark_connections, restart_in_group


def allocate_value(connection):
    return connection.execute("SELECT nextval('invoice_number')").fetchone()[0]


def check():
    mark_connections()
    with Cluster() as cluster, concurrent.futures.ThreadPoolExecutor(1) as pool:
        cluster.create_database("shop")
        wait_until_replicated(cluster, min_range_count=1)
        restart_in_group(cluster)
        partitioned, other = connect_when_ready(cluster), cluster.connect("shop", 1)
        partitioned.execute("CREATE SEQUENCE invoice_number")
        values, leader = [allocate_value(other), allocate_value(partitioned), allocate_value(partitioned)], get_leader(cluster, "shop")
        drop_packets(cluster, "sport")
        allocation = pool.submit(allocate_value, partitioned)
        time.sleep(0.5)
        values.append(allocate_value(other))
        if values[-1] != 5:
            raise RuntimeError(f"the first delivery has allocated nothing: {values}")
        if not IS_CONTROL:
            cluster.kill_node(leader)
        time.sleep(2)
        subprocess.run(["nft", "delete table ip sport_partition"], check=True)
        values = sorted([*values, allocation.result()])
        return None if values == [1, 2, 3, 4, 5] else f"five successful calls of nextval returned {values}"


run_case(check)
