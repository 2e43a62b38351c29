"""Promise: after `range recover`, a returning lost node deletes its replicas, and later commits are durable.

All nodes of a cluster without a backup store fail. One storage node returns from a volume snapshot with --accept-old-disk, and its ranges are
recovered. No witness knows that the disk is old, so it gets no recovery epoch. When a lost peer boots, the survivor sets its directory aside,
with the only replica of each recovered range. CONTROL=1 keeps the backup store, which is such a witness.
"""
import time

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from old_disk_steps import copy_disk, create_table, describe_node, list_ids, restore_disk
from operator_steps import recover_unavailable_ranges


def remove_flag(command, flag):
    index = command.index(flag)
    return command[:index] + command[index + 2:]


def recover_and_resume(cluster):
    """A recovery without the store suspends the database."""
    recover_unavailable_ranges(cluster, is_store_lost=not IS_CONTROL)
    wait_until(lambda: cluster.call_admin("GET", "/v1/recovery")[1].get("finished"), 60, "the end of the recovery")
    cluster.call_admin("PATCH", "/v1/databases/shop", {"suspended": False})


def check():
    with Cluster("--query-nodes", "1") as cluster:
        connection = create_table(cluster)
        connection.execute("INSERT INTO item VALUES (1)")
        survivor, returning, _ = cluster.get_nodes("storage")
        time.sleep(1)
        copy_path = copy_disk(cluster, survivor)
        connection.execute("INSERT INTO item VALUES (2)")
        time.sleep(3)
        for node in cluster.get_nodes():
            cluster.kill_node(node)
            if not IS_CONTROL:
                node["command"] = [*remove_flag(node["command"], "--backup-url"), "--backup-url=none"]
        restore_disk(survivor, copy_path)
        cluster.restart_node(survivor, [*survivor["command"], "--accept-old-disk"])
        cluster.restart_node(cluster.get_nodes("query")[0])
        time.sleep(8)
        recover_and_resume(cluster)
        cluster.connect("shop").execute("INSERT INTO item VALUES (3)")
        cluster.restart_node(returning)
        time.sleep(8)
        recover_and_resume(cluster)
        ids = list_ids(cluster)
        if not ids or 3 not in ids:
            return f"item has {ids}, expected the acknowledged row 3; {describe_node(cluster, survivor)}"


run_case(check)
