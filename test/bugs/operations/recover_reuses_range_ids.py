"""Promise: `range recover` loses only the commits that the lost replicas had, and later splits lose no database.

The survivor of the system range lacks one allocation of range IDs, although the ranges with those IDs survive on another node.
After the documented recovery, splits get the same IDs again. Databases then have no leader, and storage nodes can panic.
CONTROL=1 stops the survivor after the allocation.
"""
import collections
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from cluster import Cluster, IS_CONTROL, is_running, run_case, wait_until
from operator_steps import list_ranges, recover_unavailable_ranges, replace_flag, stop_node, wait_until_live, wait_until_replicated

NAMES = [f"shop{index}" for index in range(48)]
EARLY_ISOLATION_COUNT = 8
NEW_NODE_COUNT = 3


def add_storage_node(cluster, index):
    command, port = cluster.get_nodes("storage")[0]["command"], cluster.base_port + 10 * index
    for flag, value in (("--data-dir", f"{cluster.directory}/added-{index}"), ("--failure-domain", f"added-{index}"),
                        ("--listen", f"127.0.0.1:{port + 2}"), ("--metrics-listen", f"127.0.0.1:{port + 3}")):
        command = replace_flag(command, flag, value)
    node = {"role": "storage", "name": f"added-{index}", "command": command, "pid": 0}
    cluster.info["nodes"].append(node)
    cluster.restart_node(node)


def find_duplicate_ids(cluster):
    counts = collections.Counter(listed["range_id"] for listed in list_ranges(cluster))
    return sorted(range_id for range_id, count in counts.items() if count > 1)


def isolate_through_newest_node(cluster):
    """One node makes all splits, so it uses the first IDs that the recovered system range hands out."""
    node_id = max(max(listed["replica_node_ids"]) for listed in list_ranges(cluster))
    request_count = 0
    for name in NAMES[EARLY_ISOLATION_COUNT:]:
        try:
            if cluster.call_admin("POST", f"/v1/databases/{name}/transfer-leadership", {"node_id": node_id}, timeout=5)[0] == 204:
                cluster.call_admin("POST", f"/v1/databases/{name}/isolate", timeout=5)
                request_count += 1
        except TimeoutError:
            return
        if request_count == 12:
            return


def is_readable(cluster, name):
    try:
        with cluster.connect(name, connect_timeout=15) as connection:
            return connection.execute("SELECT name FROM item").fetchall() == [(name,)]
    except psycopg.Error:
        return False


def check_cluster(cluster, survivor, lost_nodes):
    for name in NAMES:
        cluster.create_database(name)
        with cluster.connect(name) as connection:
            connection.execute(f"CREATE TABLE item AS SELECT '{name}'::text AS name")
    if not IS_CONTROL:
        stop_node(cluster, survivor)
    for name in NAMES[:EARLY_ISOLATION_COUNT]:
        cluster.call_admin("POST", f"/v1/databases/{name}/isolate")
    time.sleep(1)
    if IS_CONTROL:
        stop_node(cluster, survivor)
    for node in lost_nodes:
        cluster.kill_node(node)
    cluster.restart_node(survivor)
    wait_until_live(cluster, survivor)
    time.sleep(2)
    recover_unavailable_ranges(cluster)
    for node in lost_nodes:
        cluster.call_admin("POST", f"/v1/nodes/{node['node_id']}/drain")
    for index in range(NEW_NODE_COUNT):
        add_storage_node(cluster, 5 + index)
    wait_until_replicated(cluster)
    time.sleep(10)
    if not all(is_readable(cluster, name) for name in NAMES):
        raise RuntimeError("a database is unreadable before the splits")
    isolate_through_newest_node(cluster)
    time.sleep(3)
    duplicate_ids = find_duplicate_ids(cluster)
    with ThreadPoolExecutor(len(NAMES)) as executor:
        results = executor.map(lambda name: is_readable(cluster, name), NAMES)
    unreadable_names = [name for name, result in zip(NAMES, results) if not result]
    exited_names = [node["name"] for node in cluster.get_nodes("storage") if node not in lost_nodes and not is_running(node["pid"])]
    if duplicate_ids or unreadable_names or exited_names:
        return f"range IDs {duplicate_ids} name two ranges each; unreadable databases: {unreadable_names}; exited nodes: {exited_names}"


def check():
    # The case needs a node that has a replica of the system range but none of the databases' range.
    for _ in range(5):
        with Cluster("--storage-nodes", "4", "--ranges-per-node=-1") as cluster:
            wait_until_replicated(cluster)
            time.sleep(2)
            wait_until(lambda: all(len(listed["replica_node_ids"]) == 3 for listed in list_ranges(cluster)))
            system_ids, database_ids = (set(listed["replica_node_ids"]) for listed in list_ranges(cluster))
            if system_ids != database_ids:
                nodes = cluster.get_nodes("storage")
                survivor = next(node for node in nodes if node["node_id"] in system_ids - database_ids)
                return check_cluster(cluster, survivor, [node for node in nodes if node["node_id"] in system_ids & database_ids])
    raise RuntimeError("both ranges had the same nodes in five clusters")


run_case(check)
