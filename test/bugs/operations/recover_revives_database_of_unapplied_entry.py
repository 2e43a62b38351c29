"""Promise: a deleted database never returns data again.

A database's creation is the last entry of the survivor's log, and the survivor does not know that it is committed. The database is then
deleted, and the two other replicas are lost. CONTROL=1 keeps the survivor running during the deletion.
"""
import time

from cluster import Cluster, IS_CONTROL, run_case
from operator_steps import list_ranges, recover_unavailable_ranges, wait_until_live, wait_until_replicated


def check():
    with Cluster("--ranges-per-node=-1") as cluster:
        wait_until_replicated(cluster)
        time.sleep(2)
        leader_id = list_ranges(cluster)[-1]["leader_node_id"]
        leader, survivor, other = sorted(cluster.get_nodes("storage"), key=lambda node: node["node_id"] != leader_id)
        # The creation then needs the survivor's log.
        cluster.kill_node(other)
        cluster.create_database("deleted")
        if not IS_CONTROL:
            cluster.kill_node(survivor)
        cluster.restart_node(other)
        assert cluster.call_admin("DELETE", "/v1/databases/deleted")[0] == 204
        time.sleep(1)
        for node in (leader, other):
            cluster.kill_node(node)
        if not IS_CONTROL:
            cluster.restart_node(survivor)
        wait_until_live(cluster, survivor)
        time.sleep(3)
        recover_unavailable_ranges(cluster)
        status = cluster.call_admin("GET", "/v1/databases/deleted")[0]
        if status != 404:
            return f"after `range recover`, GET of the deleted database gives {status}"


run_case(check)
