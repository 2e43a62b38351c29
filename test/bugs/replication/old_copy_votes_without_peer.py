"""A node that returns with an old disk catches up before it votes.

Rows are committed on two nodes while the third is down. One of the two is restored from an earlier copy, and starts beside the
third while the intact node is down. The intact node then returns. With CONTROL=1, the node keeps its current disk.
"""
import time

from cluster import Cluster, IS_CONTROL, run_case
from helpers import stop_node
from old_disk_steps import copy_disk, create_table, describe_node, list_ids, restore_disk

ROW_COUNT = 100


def check():
    with Cluster("--query-nodes", "1") as cluster:
        connection = create_table(cluster)
        intact_node, restored_node, lagging_node = cluster.get_nodes("storage")
        stop_node(cluster, lagging_node)
        copy_path = copy_disk(cluster, restored_node)
        for row_id in range(ROW_COUNT):
            connection.execute("INSERT INTO item VALUES (%s)", [row_id])
        time.sleep(2)
        cluster.kill_node(intact_node)
        cluster.kill_node(restored_node)
        if not IS_CONTROL:
            restore_disk(restored_node, copy_path)
        cluster.restart_node(restored_node)
        cluster.restart_node(lagging_node)
        time.sleep(3)
        first_ids = list_ids(cluster)
        cluster.restart_node(intact_node)
        time.sleep(8)
        final_ids = list_ids(cluster)
        node_states = "; ".join(describe_node(cluster, node) for node in cluster.get_nodes("storage"))
        first_count, final_count = (None if ids is None else len(ids) for ids in (first_ids, final_ids))
        if first_count not in (None, ROW_COUNT) or final_count != ROW_COUNT:
            return (f"of {ROW_COUNT} acknowledged rows, a query returned {first_count}, and {final_count} after the intact node "
                    f"had returned; {node_states}")


run_case(check)
