"""A snapshot whose creation got 503 does not appear after a GET has shown none (docs/admin-api.md: Pages and errors).

The first query node is cut off from storage while it creates snapshots. After the 503 responses, the other query node lists each database's snapshots.
The lists must not grow once the route is back. With CONTROL=1, the partition does not end.
"""
import concurrent.futures
import time

from cluster import Cluster, IS_CONTROL, run_case
from helpers import wait_until_replicated
from partitioned_query_node import drop_packets, mark_connections, restart_in_group, restore_route_to_storage

DATABASE_COUNT = 48


def repeat_snapshot(cluster, name):
    """Returns the first status other than 201."""
    while (status := cluster.call_admin("POST", f"/v1/databases/{name}/snapshots", {})[0]) == 201:
        pass
    return status


def count_snapshots(cluster, names):
    return sum(len(cluster.call_admin("GET", f"/v1/databases/{name}/snapshots", query_index=1)[1]["snapshots"]) for name in names)


def check():
    mark_connections()
    with Cluster() as cluster, concurrent.futures.ThreadPoolExecutor(DATABASE_COUNT) as pool:
        wait_until_replicated(cluster)
        names = [f"shop{index}" for index in range(DATABASE_COUNT)]
        for name in names:
            cluster.create_database(name)
        restart_in_group(cluster)
        time.sleep(3)
        statuses = [pool.submit(repeat_snapshot, cluster, name) for name in names]
        time.sleep(2)
        drop_packets(cluster, "dport")
        time.sleep(0.3)
        drop_packets(cluster, "sport")
        assert {status.result() for status in statuses} == {503}
        settled_count = count_snapshots(cluster, names)
        if not IS_CONTROL:
            restore_route_to_storage()
        for elapsed_seconds in range(1, 35):
            time.sleep(1)
            if (count := count_snapshots(cluster, names)) != settled_count:
                return f"{count - settled_count} snapshots appeared {elapsed_seconds} s after their requests had got 503 and GET had shown none of them"


run_case(check)
