"""Nodes that `range recover` has declared lost serve nothing, also if they and a query node start before the survivor.

See docs/operations.md, Recover lost ranges. CONTROL=1 starts the survivor first.
"""
import subprocess
import time

import psycopg

from cluster import BALTRADB, Cluster, IS_CONTROL, run_case, wait_until
from helpers import wait_until_replicated


def execute_statement(cluster, name, statement):
    """Returns the first column of the result, or None after an error."""
    try:
        with cluster.connect(name, connect_timeout=12) as connection:
            return connection.execute(statement).fetchone()[0]
    except psycopg.Error as error:
        print(name, str(error).splitlines()[0], flush=True)
        return None


def check():
    with Cluster("--query-nodes", "1") as cluster:
        wait_until_replicated(cluster)
        for name in ("shop", "deleted"):
            cluster.create_database(name)
            cluster.connect(name).execute("CREATE TABLE item AS SELECT 0 AS id")
        time.sleep(2)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        query_node = cluster.get_nodes("query")[0]
        for node in lost_nodes:
            cluster.kill_node(node)
        time.sleep(2)
        subprocess.run([BALTRADB, "range", "recover", "--accept-data-loss", "--data-dir", cluster.directory], check=True, timeout=90)
        cluster.connect("shop").execute("INSERT INTO item SELECT generate_series(1, 99)")
        assert cluster.call_admin("DELETE", "/v1/databases/deleted")[0] == 204
        time.sleep(5)
        for node in (survivor, query_node):
            cluster.kill_node(node)
        if IS_CONTROL:
            cluster.restart_node(survivor)
            time.sleep(3)
        for node in (*lost_nodes, query_node):
            cluster.restart_node(node)
        time.sleep(6)
        violations = []
        if (row_count := execute_statement(cluster, "deleted", "SELECT count(*) FROM item")) is not None:
            violations.append(f"the deleted database returns {row_count} row")
        if (row_count := execute_statement(cluster, "shop", "SELECT count(*) FROM item")) not in (None, 100):
            violations.append(f"shop has {row_count} of 100 acknowledged rows")
        is_acknowledged = execute_statement(cluster, "shop", "INSERT INTO item VALUES (1000) RETURNING id") == 1000
        if not IS_CONTROL:
            cluster.restart_node(survivor)
        wait_until(lambda: execute_statement(cluster, "shop", "SELECT count(*) FROM item WHERE id < 1000") == 100 or time.sleep(1), 60, "the recovered state")
        if is_acknowledged and execute_statement(cluster, "shop", "SELECT count(*) FROM item WHERE id = 1000") == 0:
            violations.append("an acknowledged insert is gone after the survivor's start")
        return "; ".join(violations)


run_case(check)
