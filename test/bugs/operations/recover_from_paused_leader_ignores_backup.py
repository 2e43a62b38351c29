"""`range recover` restores the commits that the backup has, also if the survivor is a paused leader with a later uncommitted entry.

The other two nodes commit 100 rows during the pause, which the backup receives, and are then lost. The resumed node appends a request from before the pause.
See docs/operations.md, Recover lost ranges. CONTROL=1 restarts the paused node, so that it appends nothing.
"""
import json
import signal
import subprocess
import time

from cluster import BALTRADB, Cluster, IS_CONTROL, run_case
from helpers import get_leader, wait_until_replicated
from operator_steps import wait_until_leaderless
from recovery_plan_steps import wait_until_restorable

ROW_COUNT = 100


def check():
    with Cluster("--query-nodes", "1") as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id int PRIMARY KEY)")
        connection.execute("INSERT INTO item VALUES (%s)", [0])
        wait_until_restorable(cluster)
        survivor = get_leader(cluster, "shop")
        cluster.signal_node(survivor, signal.SIGSTOP)
        for row_id in range(1, ROW_COUNT + 1):
            connection.execute("INSERT INTO item VALUES (%s)", [row_id])
        wait_until_restorable(cluster)
        for node in cluster.get_nodes("storage"):
            if node is not survivor:
                cluster.kill_node(node)
        if IS_CONTROL:
            cluster.kill_node(survivor)
            cluster.restart_node(survivor)
        else:
            cluster.signal_node(survivor, signal.SIGCONT)
        time.sleep(5)
        wait_until_leaderless(cluster)
        result = subprocess.run([BALTRADB, "range", "recover", "--accept-data-loss", "--json", "--data-dir", cluster.directory],
                                capture_output=True, text=True, timeout=120)
        if not result.stdout:
            raise RuntimeError(f"range recover exited with {result.returncode}: {result.stderr}")
        databases = json.loads(result.stdout).get("databases")
        row_count = cluster.connect("shop").execute("SELECT count(*) FROM item WHERE id > 0").fetchone()[0]
        print("exit status:", result.returncode, "report:", databases, "rows:", row_count)
        if row_count != ROW_COUNT:
            return f"{row_count} of {ROW_COUNT} rows that the backup had remain; range recover exited with {result.returncode} and listed {databases}"


run_case(check)
