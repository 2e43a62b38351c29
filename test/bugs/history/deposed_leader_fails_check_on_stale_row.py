"""A block's UPDATE by primary key violates no constraint on a value that an acknowledged commit has replaced.

The leader is cut off from the other storage nodes and from one query node, through which the rows are then updated. The blocks are on the other query node.
Runs in a private network namespace, and needs root and nft. With CONTROL=1, no node is cut off.
"""
import subprocess
import time

import psycopg

from background_statement import BackgroundStatement, execute_statement
from cluster import IS_CONTROL, Cluster, run_case, wait_until
from helpers import enter_network_namespace, get_leader, wait_until_replicated

FIRST_GROUP_ID, ROUND_COUNT, BLOCK_COUNT = 54321, 3, 4


def try_connect(cluster, query_index):
    try:
        return cluster.connect("shop", query_index)
    except psycopg.OperationalError:
        return None


def connect(cluster, query_index):
    return wait_until(lambda: try_connect(cluster, query_index), 60, "a connection")


def format_rule(senders, receivers):
    group_ids = ", ".join(str(node["group_id"]) for node in senders)
    ports = ", ".join(node["command"][node["command"].index("--listen") + 1].split(":")[1] for node in receivers)
    return f"meta skgid {{ {group_ids} }} th dport {{ {ports} }} drop;"


def check():
    enter_network_namespace()
    with Cluster() as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        cluster.connect("shop").execute(f"CREATE TABLE item (id int PRIMARY KEY, stock int CHECK (stock >= 0)); INSERT INTO item SELECT generate_series(0, {ROUND_COUNT * BLOCK_COUNT}), 0")
        # The group ID identifies a node's sockets to nft.
        for index, node in enumerate(cluster.get_nodes()):
            node["group_id"] = FIRST_GROUP_ID + index
            cluster.kill_node(node)
            cluster.restart_node(node, ["setpriv", "--regid", str(node["group_id"]), "--clear-groups", *node["command"]])
        for first_id in range(1, ROUND_COUNT * BLOCK_COUNT, BLOCK_COUNT):
            writer, blocks = connect(cluster, 1), [connect(cluster, 0) for _ in range(BLOCK_COUNT)]
            wait_until_replicated(cluster)
            time.sleep(3)
            leader = get_leader(cluster, "shop")
            followers = [node for node in cluster.get_nodes("storage") if node is not leader]
            for block in blocks:
                execute_statement(block, "BEGIN; SELECT FROM item WHERE id = 0")
            rules = "" if IS_CONTROL else format_rule([leader], followers) + format_rule([*followers, cluster.get_nodes("query")[1]], [leader])
            subprocess.run(["nft", f"table ip partition {{ chain output {{ type filter hook output priority 0; {rules} }}; }}"], check=True)
            restock = execute_statement(writer, f"UPDATE item SET stock = 5 WHERE id >= {first_id} AND id < {first_id + BLOCK_COUNT}")
            updates = [BackgroundStatement(block, f"UPDATE item SET stock = stock - 1 WHERE id = {first_id + index}") for index, block in enumerate(blocks)]
            outcomes = [update.wait_for_outcome(20) for update in updates]
            subprocess.run(["nft", "delete table ip partition"], check=True)
            commits = [execute_statement(block, "COMMIT") for block in blocks]
            if restock == f"UPDATE {BLOCK_COUNT}" and "23514" in outcomes:
                return f"expected UPDATE 1 after stock = 5 was acknowledged, got {outcomes}, and {commits} for the commits"


run_case(check)
