"""`range recover` on a survivor with an undetected flipped bit keeps the commits that follow it, in the database or in a `NAME-unsaved-*` copy.

See docs/operations.md, Recover lost ranges. CONTROL=1 flips no bit.
"""
import base64
import os
import time

from cluster import Cluster, IS_CONTROL, run_case
from corruption_steps import corrupt_row
from helpers import get_status
from operator_steps import stop_node, wait_until_leaderless, wait_until_replicated
from recovery_plan_steps import create_database, run_command, wait_until_restorable
from unsplit_survivor_steps import start_new_node

ROW_COUNT = 30


def count_purchases(cluster):
    return cluster.connect("app").execute("SELECT count(*) FROM purchase").fetchone()[0]


def check():
    with Cluster("--query-nodes", "1", "--ranges-per-node=-1") as cluster:
        bodies = [base64.b64encode(os.urandom(750)).decode() for _ in range(1000)]
        create_database(cluster, "app", 1)
        cluster.connect("app").execute("CREATE TABLE purchase (id int PRIMARY KEY)")
        cluster.connect("app").cursor().executemany("INSERT INTO item (body) VALUES (%s)", [[body] for body in bodies])
        wait_until_replicated(cluster)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        stop_node(cluster, survivor)
        cluster.restart_node(survivor)
        wait_until_restorable(cluster)
        # The scrubber ends its daily pass before the damage.
        time.sleep(13)
        if not IS_CONTROL:
            corrupt_row(survivor, bodies[500])
        for node in lost_nodes:
            cluster.kill_node(node)
        wait_until_leaderless(cluster)
        assert run_command(cluster, "range", "recover", "--accept-data-loss") == 0
        for index in range(2):
            start_new_node(cluster, index)
        connection = cluster.connect("app")
        for row_id in range(ROW_COUNT):
            connection.execute("INSERT INTO purchase VALUES (%s)", [row_id])
            time.sleep(0.2)
        time.sleep(15)
        assert count_purchases(cluster) == ROW_COUNT
        print(get_status(cluster), cluster.call_admin("GET", "/v1/backup")[1], flush=True)
        if not get_status(cluster)["corrupt_replica_count"]:
            return None
        exit_status = run_command(cluster, "range", "recover", "--accept-data-loss")
        names = [listed["name"] for listed in cluster.call_admin("GET", "/v1/databases")[1]["databases"]]
        if (row_count := count_purchases(cluster)) != ROW_COUNT and not any(name.startswith("app-unsaved-") for name in names):
            return f"the second `range recover` exited with {exit_status}, and left {row_count} of {ROW_COUNT} rows that were acknowledged after the first; databases: {names}"


run_case(check)
