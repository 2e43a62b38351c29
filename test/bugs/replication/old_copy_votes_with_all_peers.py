"""A node that returns with an old disk catches up before it votes, while all of its peers run.

One node is down. The leader's disk is copied, more rows are committed, and the leader is killed and restored from the copy. It
starts together with the node that was down. The intact node is reachable from then on.

VARIANT=last_write (default): the copy lacks one commit, and the intact node keeps running. This is the first undetected case of
docs/replication.md. VARIANT=peer_restart: the copy lacks 0.6 s of commits that the leader has reported, and the intact node is
killed and restarted too. That case is not listed. With CONTROL=1, the leader keeps its current disk.
"""
import os
import signal
import time

from cluster import Cluster, IS_CONTROL, run_case
from helpers import stop_node, transfer_leadership
from old_disk_steps import copy_disk, create_table, describe_node, list_ids, restore_disk

RESTARTS_PEER = os.environ.get("VARIANT") == "peer_restart"
ATTEMPT_COUNT = 2 if IS_CONTROL else 8


def run_attempt():
    with Cluster("--query-nodes", "1") as cluster:
        connection = create_table(cluster)
        restored_node, lagging_node, intact_node = cluster.get_nodes("storage")
        stop_node(cluster, lagging_node)
        transfer_leadership(cluster, "shop", restored_node)
        time.sleep(2)
        copy_path = copy_disk(cluster, restored_node)
        row_count, deadline = 0, time.monotonic() + (0.6 if RESTARTS_PEER else 0)
        while row_count == 0 or time.monotonic() < deadline:
            connection.execute("INSERT INTO item VALUES (%s)", [row_count])
            row_count += 1
        killed_nodes = [restored_node, intact_node] if RESTARTS_PEER else [restored_node]
        for node in killed_nodes:
            cluster.signal_node(node, signal.SIGKILL)
        for node in killed_nodes:
            cluster.kill_node(node)
        if not IS_CONTROL:
            restore_disk(restored_node, copy_path)
        time.sleep(2)
        for node in [*reversed(killed_nodes), lagging_node]:
            cluster.restart_node(node)
        time.sleep(3)
        ids = list_ids(cluster)
        node_states = "; ".join(describe_node(cluster, node) for node in (restored_node, lagging_node))
        print(f"{None if ids is None else len(ids)} of {row_count} rows; {node_states}")
        if ids is not None and len(ids) != row_count:
            return f"a query returned {len(ids)} of {row_count} acknowledged rows, although the intact node was running; {node_states}"


def check():
    return next(filter(None, (run_attempt() for _ in range(ATTEMPT_COUNT))), None)


run_case(check)
