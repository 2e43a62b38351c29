"""A node that returns catches up, and a range has three replicas, so the cluster survives the next failure.

One of three nodes runs for 3 s with an empty data directory, as when its volume is not mounted, and then with its own again.
40 s later, another node is killed. With CONTROL=1, the node runs with its own directory both times.
"""
import os
import shutil
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from helpers import get_status, list_ranges
from old_disk_steps import create_table

REPAIR_TIMEOUT = 40


def check():
    with Cluster("--query-nodes", "1") as cluster:
        connection = create_table(cluster)
        _, node, failing_node = cluster.get_nodes("storage")
        data_directory = node["data_dir"]
        cluster.kill_node(node)
        if not IS_CONTROL:
            os.rename(data_directory, data_directory + ".own")
        cluster.restart_node(node)
        time.sleep(3)
        cluster.kill_node(node)
        if not IS_CONTROL:
            shutil.rmtree(data_directory)
            os.rename(data_directory + ".own", data_directory)
        cluster.restart_node(node)
        time.sleep(3)
        deadline = time.monotonic() + REPAIR_TIMEOUT
        while get_status(cluster)["under_replicated_range_count"] and time.monotonic() < deadline:
            time.sleep(0.5)
        under_replicated_count = get_status(cluster)["under_replicated_range_count"]
        replica_node_ids = list_ranges(cluster, "shop")[0]["replica_node_ids"]
        cluster.kill_node(failing_node)
        try:
            connection.execute("INSERT INTO item VALUES (1)")
        except psycopg.Error as error:
            return (f"{REPAIR_TIMEOUT} s after node {node['node_id']} had returned, {under_replicated_count} ranges were under-replicated, and "
                    f"the database's replicas were on nodes {replica_node_ids}; after one further failure, an INSERT got {error.sqlstate}")


run_case(check)
