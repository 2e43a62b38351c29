"""Nodes that `range recover` has declared lost serve nothing when they resume from a pause together with a query node.

The fault is a race, so the script makes up to three attempts, and in the later two delays the survivor by 100 ms. See docs/operations.md, Recover lost ranges.
CONTROL=1 does not pause the query node.
"""
import concurrent.futures
import signal
import subprocess
import time

import psycopg

from cluster import BALTRADB, Cluster, IS_CONTROL, run_case
from helpers import get_leader, wait_until_replicated

COUNT_QUERY = "SELECT count(*) FROM item"
ATTEMPT_COUNT, SURVIVOR_DELAY_SECONDS = 3, 0.1


def execute_statement(connection, statement):
    """Returns the first column of the result, or None after an error."""
    try:
        return connection.execute(statement).fetchone()[0]
    except psycopg.Error as error:
        print(statement, str(error).splitlines()[0], flush=True)
        return None


def run_attempt(delays_survivor):
    with Cluster("--query-nodes", "2") as cluster, concurrent.futures.ThreadPoolExecutor(3) as pool:
        wait_until_replicated(cluster)
        for name in ("shop", "deleted"):
            cluster.create_database(name)
            cluster.connect(name).execute("CREATE TABLE item AS SELECT 0 AS id")
        time.sleep(5)
        requests = [(cluster.connect(name, 1), statement) for name, statement in (
            ("deleted", COUNT_QUERY), ("shop", COUNT_QUERY + " WHERE id < 1000"), ("shop", "INSERT INTO item VALUES (1000) RETURNING id"))]
        for connection, _ in requests:
            connection.execute(COUNT_QUERY)
        # The survivor is the follower with the highest ID.
        leader = get_leader(cluster, "shop")
        followers = sorted((node for node in cluster.get_nodes("storage") if node is not leader), key=lambda node: node["node_id"])
        hung_nodes = [leader, followers[0]] + ([] if IS_CONTROL else cluster.get_nodes("query")[1:])
        for node in hung_nodes:
            cluster.signal_node(node, signal.SIGSTOP)
        time.sleep(5)
        subprocess.run([BALTRADB, "range", "recover", "--accept-data-loss", "--admin-url", cluster.info["admin_urls"][0]], check=True, timeout=90,
                       env={"BALTRADB_ADMIN_TOKEN": cluster.info["admin_token"]})
        cluster.connect("shop").execute("INSERT INTO item SELECT generate_series(1, 99)")
        assert cluster.call_admin("DELETE", "/v1/databases/deleted")[0] == 204
        time.sleep(3)
        futures = [pool.submit(execute_statement, *request) for request in requests]
        time.sleep(0.5)
        delayed_nodes = followers[1:] if delays_survivor else []
        for node in delayed_nodes:
            cluster.signal_node(node, signal.SIGSTOP)
        for node in hung_nodes:
            cluster.signal_node(node, signal.SIGCONT)
        time.sleep(SURVIVOR_DELAY_SECONDS)
        for node in delayed_nodes:
            cluster.signal_node(node, signal.SIGCONT)
        deleted_count, shop_count, inserted_id = [future.result() for future in futures]
        time.sleep(3)
        violations = []
        if deleted_count is not None:
            violations.append(f"the deleted database returns {deleted_count} row")
        if shop_count not in (None, 100):
            violations.append(f"shop has {shop_count} of 100 acknowledged rows")
        if inserted_id and cluster.connect("shop").execute(COUNT_QUERY + " WHERE id = 1000").fetchone()[0] == 0:
            violations.append("an acknowledged insert is lost")
        return "; ".join(violations)


def check():
    return next(filter(None, (run_attempt(delays_survivor=index > 0) for index in range(ATTEMPT_COUNT))), None)


run_case(check)
