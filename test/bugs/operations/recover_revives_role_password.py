"""`range recover` undoes an acknowledged `ALTER ROLE ... PASSWORD`, `NOLOGIN` or `REVOKE` that was not uploaded yet, and does not name the database.

Unlike a change of access through the admin API (docs/restore.md, Controls), these are acknowledged before their upload.
One storage node is down, and the other two are lost directly after the changes. CONTROL=1 waits for the upload before the loss.
"""
import psycopg

from cluster import Cluster, IS_CONTROL, PASSWORD, run_case
from operator_steps import wait_until_leaderless, wait_until_replicated
from recovery_plan_steps import NEW_PASSWORD, run_command, wait_until_restorable

CHANGES = {"rotated": f"ALTER ROLE rotated PASSWORD '{NEW_PASSWORD}'", "disabled": "ALTER ROLE disabled NOLOGIN", "revoked": "REVOKE ALL ON item FROM revoked"}


def can_read(cluster, role):
    try:
        return cluster.connect("shop", user=role).execute("TABLE item").fetchall() == [(1,)]
    except (psycopg.OperationalError, psycopg.errors.InsufficientPrivilege):
        return False


def check():
    with Cluster("--query-nodes", "1", "--node-cpus", "1") as cluster:
        wait_until_replicated(cluster, min_range_count=17)
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item AS SELECT 1 AS id")
        for role in CHANGES:
            connection.execute(f"CREATE ROLE {role} LOGIN PASSWORD '{PASSWORD}'; GRANT SELECT ON item TO {role}")
        wait_until_restorable(cluster)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        cluster.kill_node(survivor)
        assert all(can_read(cluster, role) for role in CHANGES)
        for statement in CHANGES.values():
            connection.execute(statement)
        if IS_CONTROL:
            wait_until_restorable(cluster)
        for node in lost_nodes:
            cluster.kill_node(node)
        cluster.restart_node(survivor)
        wait_until_leaderless(cluster)
        if run_command(cluster, "range", "recover", "--accept-data-loss") == 0:
            return "; ".join(f"`range recover` exited with 0, and the {role} role reads again" for role in CHANGES if can_read(cluster, role))


run_case(check)
