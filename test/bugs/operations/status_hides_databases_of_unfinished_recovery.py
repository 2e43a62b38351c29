"""`status` reports the databases of an unfinished recovery as unavailable.

See docs/operations.md, Monitor. CONTROL=1 lets the recovery finish first.
"""
import contextlib
import re
import time
import urllib.request

import psycopg

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import get_status, wait_until_replicated
from operator_steps import wait_until_leaderless
from recovery_plan_steps import block_object_reads, wait_until_restorable


def read_served_share(node):
    text = urllib.request.urlopen(node["metrics_url"], timeout=10).read().decode()
    return float(re.search(r"^baltradb_storage_served_database_share\S* (\S+)$", text, re.M).group(1))


def check():
    with Cluster("--query-nodes", "1") as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        survivor, *lost_nodes = cluster.get_nodes("storage")
        time.sleep(1)
        cluster.kill_node(survivor)
        cluster.connect("shop").execute("CREATE TABLE item AS SELECT 1 AS id")
        wait_until_restorable(cluster)
        for node in lost_nodes:
            cluster.kill_node(node)
        cluster.restart_node(survivor)
        wait_until_leaderless(cluster)
        with contextlib.nullcontext() if IS_CONTROL else block_object_reads(cluster.directory + "/backup"):
            wait_until(lambda: cluster.call_admin("POST", "/v1/recovery", {"accept_data_loss": True})[0] == 200, 60, "the start of the recovery")
            time.sleep(3)
            first_status = get_status(cluster)
            try:
                cluster.connect("shop").execute("SELECT * FROM item")
                return None
            except psycopg.OperationalError as error:
                message = str(error).splitlines()[0]
            statuses, served_share = (first_status, get_status(cluster)), read_served_share(survivor)
            if cluster.call_admin("GET", "/v1/recovery")[1]["finished"]:
                raise RuntimeError(f"the recovery has finished, but the query fails: {message}")
        if all(status["unavailable_range_count"] == status["unavailable_database_share"] == 0 for status in statuses):
            return f"status shows 0 unavailable ranges and a share of 0, and the served share is {served_share}, before and after: {message}"


run_case(check)
