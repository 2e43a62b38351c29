"""`range recover` restores a database with a corrupt block, and keeps its unsaved commits in `NAME-unsaved-*`. New nodes then replicate both.

See docs/operations.md, Recover lost ranges. CONTROL=1 flips no bit.
"""
import os

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from corruption import corrupt_row, create_notes
from helpers import get_status
from operator_steps import stop_node, wait_until_leaderless, wait_until_replicated
from recovery_plan_steps import run_command, wait_until_restorable
from survivor_steps import query_as_operator
from unsplit_survivor_steps import start_new_node


def check():
    with Cluster("--query-nodes", "1", "--ranges-per-node=-1") as cluster:
        wait_until_replicated(cluster)
        bodies = create_notes(cluster, "app")
        wait_until_restorable(cluster)
        store = os.path.join(cluster.directory, "backup")
        # Nothing is uploaded without the store.
        os.rename(store, store + ".away")
        cluster.connect("app").execute("CREATE TABLE purchase AS SELECT 1 AS id")
        assert cluster.call_admin("POST", "/v1/check-consistency")[0] == 200
        survivor, *lost_nodes = cluster.get_nodes("storage")
        stop_node(cluster, survivor)
        for node in lost_nodes:
            cluster.kill_node(node)
        os.rename(store + ".away", store)
        if not IS_CONTROL:
            corrupt_row(survivor, bodies[500])
        cluster.restart_node(survivor)
        wait_until_leaderless(cluster)
        assert run_command(cluster, "range", "recover", "--accept-data-loss") == 0
        for index in range(2):
            start_new_node(cluster, index)
        wait_until_replicated(cluster)
        wait_until(lambda: not get_status(cluster).get("corrupt_replica_count"), 60, "the repair of the table")
        assert query_as_operator(cluster, "app", "SELECT count(*) FROM note") == len(bodies)
        names = [listed["name"] for listed in cluster.call_admin("GET", "/v1/databases")[1]["databases"] if listed["name"].startswith("app")]
        if not any(query_as_operator(cluster, name, "SELECT count(*) FROM pg_class WHERE relname = 'purchase'") for name in names):
            return f"none of {names} has the table that only the survivor had"
    return None


run_case(check)
