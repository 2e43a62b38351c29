"""Expected: a row stays readable while two of its three copies are intact.

Each storage node has one flipped bit, in different rows of one database. A query that one leader cannot answer is repeated on the others.
CONTROL=1 flips no bit on the third node.
"""
import time

import psycopg
from cluster import Cluster, IS_CONTROL, run_case
from corruption import corrupt_row, create_notes, reset_scrub_progress
from helpers import stop_node, wait_until_replicated

CORRUPT_IDS = (200, 500, 800)


def read_row(cluster, row_id):
    for node in cluster.get_nodes("storage"):
        cluster.call_admin("POST", "/v1/databases/app/transfer-leadership", {"node_id": node["node_id"]})
        try:
            with cluster.connect("app", options="-c statement_timeout=2000") as connection:
                return connection.execute("SELECT body FROM note WHERE id = %s", [row_id]).fetchall()
        except psycopg.OperationalError as error:
            print(f"row_id={row_id} node_id={node['node_id']}: {error}", flush=True)


def check():
    with Cluster("--node-memory", "512MiB") as cluster:
        bodies, nodes = create_notes(cluster, "app"), cluster.get_nodes("storage")
        wait_until_replicated(cluster)
        time.sleep(2)
        for node in nodes:
            stop_node(cluster, node)
        for node, row_id in zip(nodes, CORRUPT_IDS[:2] if IS_CONTROL else CORRUPT_IDS, strict=False):
            corrupt_row(node, bodies[row_id])
        for node in nodes:
            reset_scrub_progress(node)
            cluster.restart_node(node)
        time.sleep(15)  # The scrubbers start after 10 s.
        if lost_ids := [row_id for row_id in CORRUPT_IDS if read_row(cluster, row_id) != [(bodies[row_id],)]]:
            return f"no node returns the rows {lost_ids}"


run_case(check)
