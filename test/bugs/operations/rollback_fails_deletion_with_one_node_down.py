"""Beside storage nodes of 063643c6, DELETE through an upgraded query node gets 204 while one of three is paused (docs/upgrades.md).

Such a leader reports an error unless every voter that it considers live has saved its disk version within 1 s.
CONTROL=1 keeps the query node on 063643c6.
"""
import os
import signal

from cluster import BALTRADB, Cluster, IS_CONTROL, run_case, wait_until
from helpers import get_leader, stop_node, wait_until_replicated


def is_admin_api_ready(cluster):
    try:
        return cluster.call_admin("GET", "/v1/databases/shop")[0] == 200
    except OSError:
        return False


def check():
    with Cluster("--query-nodes", "1", binary=os.environ["BALTRADB_VERSION_5"]) as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        query_node = cluster.get_nodes("query")[0]
        stop_node(cluster, query_node)
        cluster.restart_node(query_node, None if IS_CONTROL else [BALTRADB, *query_node["command"][1:]])
        wait_until(lambda: is_admin_api_ready(cluster), 30, "the admin API")
        leader = get_leader(cluster, "shop")
        cluster.signal_node(next(node for node in cluster.get_nodes("storage") if node is not leader), signal.SIGSTOP)
        status, body = cluster.call_admin("DELETE", "/v1/databases/shop")
        return None if status == 204 else f"with one paused follower, DELETE got {status}, expected 204: {body['detail']}"


run_case(check)
