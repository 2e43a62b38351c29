"""Expected: a peer confirms its replica only if that is intact on its disk, whatever its block cache holds.

Two nodes have the same row flipped on disk, and intact in their block caches. The third has that row intact, but a flipped footer in
another table. The first two restart while the third waits for a confirmation, and every row must stay readable. CONTROL=1 flips no footer.
"""
import base64
import glob
import os
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from corruption_steps import corrupt_row
from helpers import get_status, read_restart_log, transfer_leadership
from operator_steps import stop_node, wait_until_replicated

ROW_COUNT = 3000


def flush_nodes(cluster):
    for node in cluster.get_nodes("storage"):
        stop_node(cluster, node)
        cluster.restart_node(node)
        time.sleep(1.5)
        wait_until_replicated(cluster)


def corrupt_footers(node, body):
    for path in glob.glob(os.path.join(node["data_dir"], "**", "*.sst"), recursive=True):
        with open(path, "r+b") as table_file:
            if body[500:520].encode() in (content := table_file.read()):
                os.pwrite(table_file.fileno(), bytes([content[-1] ^ 1]), len(content) - 1)


def read_rows(cluster):
    try:
        return cluster.connect("app").execute("SELECT id, body FROM note ORDER BY id").fetchall()
    except psycopg.Error as error:
        return str(error).splitlines()[0]


def check():
    with Cluster("--query-nodes", "1", "--ranges-per-node=-1", "--backup-url", "none") as cluster:
        rows = [(row_id, base64.b64encode(os.urandom(750)).decode()) for row_id in range(2 * ROW_COUNT)]
        cluster.create_database("app")
        connection = cluster.connect("app")
        connection.execute("CREATE TABLE note (id int PRIMARY KEY, body text)")
        wait_until_replicated(cluster)
        for start in (0, ROW_COUNT):
            with connection.transaction():
                connection.cursor().executemany("INSERT INTO note VALUES (%s, %s)", rows[start:start + ROW_COUNT])
            flush_nodes(cluster)
        # The scrubber ends its daily pass before the damage.
        time.sleep(13)
        first_node, *peers = cluster.get_nodes("storage")
        for node in peers:
            transfer_leadership(cluster, "app", node)
            connection.execute("SELECT max(body) FROM note")
            corrupt_row(node, rows[ROW_COUNT * 3 // 2][1])
        stop_node(cluster, first_node)
        if not IS_CONTROL:
            corrupt_footers(first_node, rows[500][1])
        cluster.restart_node(first_node)
        deadline = time.monotonic() + 15
        wait_until(lambda: "quarantining" in read_restart_log(cluster, first_node) or time.monotonic() > deadline, 20, "quarantine")
        for node in peers:
            cluster.kill_node(node)
        for node in peers:
            cluster.restart_node(node)
        deadline = time.monotonic() + 50
        while (result := read_rows(cluster)) != rows and time.monotonic() < deadline:
            time.sleep(1)
        if result != rows:
            return f"50 s later, although every row was intact on one node, a scan gives: {str(result)[:100]}; {get_status(cluster)}"


run_case(check)
