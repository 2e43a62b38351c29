"""Promise (docs/restore.md, Controls): `range recover` undoes no acknowledged password change, suspension or delete protection.

One storage node is down. The three changes get 200, and the other two nodes are lost directly afterwards, with a healthy backup store.
CONTROL=1 waits for the upload before the loss.
"""
import psycopg

from cluster import Cluster, IS_CONTROL, PASSWORD, run_case
from operator_steps import wait_until_leaderless, wait_until_replicated
from recovery_plan_steps import NEW_PASSWORD, run_command, wait_until_restorable

CHANGES = {"rotated": {"password": NEW_PASSWORD}, "suspended": {"suspended": True}, "protected": {"delete_protection": True}}


def can_read(cluster, name):
    try:
        return cluster.connect(name, password=PASSWORD).execute("TABLE item").fetchall() == [(1,)]
    except psycopg.OperationalError:
        return False


def check():
    with Cluster("--query-nodes", "1", "--node-cpus", "1") as cluster:
        wait_until_replicated(cluster, min_range_count=17)
        for name in CHANGES:
            cluster.create_database(name)
            cluster.connect(name).execute("CREATE TABLE item AS SELECT 1 AS id")
        wait_until_restorable(cluster)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        cluster.kill_node(survivor)
        for name in CHANGES:
            assert can_read(cluster, name)
        for name, change in CHANGES.items():
            status, body = cluster.call_admin("PATCH", f"/v1/databases/{name}", change)
            assert status == 200, body
        if IS_CONTROL:
            wait_until_restorable(cluster)
        for node in lost_nodes:
            cluster.kill_node(node)
        cluster.restart_node(survivor)
        wait_until_leaderless(cluster)
        assert run_command(cluster, "range", "recover", "--accept-data-loss") == 0
        violations = [f"the former password reads the {name} database" for name in ("rotated", "suspended") if can_read(cluster, name)]
        if cluster.call_admin("DELETE", "/v1/databases/protected")[0] == 204:
            violations.append("DELETE of the protected database got 204")
        return "; ".join(violations)


run_case(check)
