"""A REVOKE that follows `upgrade finalize` through another query node is acknowledged before its upload, so `backup restore` undoes it.

Promise (docs/upgrades.md, step 5): features that need the new formats work from then on. docs/roles.md: a commit that reduces access is acknowledged once
the backup has it.

Cause: the finalization returns before the other query nodes have polled the cluster settings, and txn.RequireUpload did nothing until they had.
CONTROL=1 waits for 2 s after the finalization.
"""
import os
import time

from backup_helpers import run_restore
from cluster import BALTRADB, Cluster, IS_CONTROL, run_case, wait_until
from helpers import stop_node, wait_until_replicated
from recovery_plan_steps import wait_until_restorable

QUERY_NODE_COUNT = 2


def is_admin_api_ready(cluster, query_index):
    try:
        return cluster.call_admin("GET", "/v1/databases/shop", query_index=query_index)[0] == 200
    except OSError:
        return False


def check():
    with Cluster("--query-nodes", str(QUERY_NODE_COUNT), binary=os.environ["BALTRADB_VERSION_5"]) as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE ROLE app; CREATE TABLE item (); GRANT SELECT ON item TO app")
        for node in cluster.get_nodes():
            stop_node(cluster, node)
        for node in cluster.get_nodes():
            cluster.restart_node(node, [BALTRADB, *node["command"][1:]])
        wait_until(lambda: all(is_admin_api_ready(cluster, index) for index in range(QUERY_NODE_COUNT)), 60, "the admin API")
        wait_until_restorable(cluster)
        connection = cluster.connect("shop", 1)
        wait_until(lambda: cluster.call_admin("POST", "/v1/upgrade/finalize", {})[0] == 200, 30, "the finalization")
        time.sleep(2 if IS_CONTROL else 0)
        connection.execute("REVOKE SELECT ON item FROM app")
        cluster.kill_all()
        with Cluster("--query-nodes", "1") as restored:
            assert run_restore(restored, os.path.join(cluster.directory, "backup"))[0] == 0
            if restored.connect("shop").execute("SELECT has_table_privilege('app', 'item', 'SELECT')").fetchone()[0]:
                return "`backup restore` has undone a REVOKE that was sent after the finalization had returned"


run_case(check)
