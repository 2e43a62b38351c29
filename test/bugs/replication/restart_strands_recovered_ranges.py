"""Promise: any node can restart with no further step, and `range recover` rebuilds a range whose survivor answers.

All three disks are lost, and one node returns from a volume snapshot with --accept-old-disk. `range recover` rebuilds its ranges, and
a commit is acknowledged. The node then restarts with the same flags before the ranges have moved. It suspends the recovered
replicas, and `range recover` refuses them. CONTROL=1 keeps the survivor's current disk.
"""
import time

from cluster import Cluster, IS_CONTROL, run_case
from helpers import list_ranges, stop_node
from old_disk_steps import copy_disk, create_table, list_ids, restore_disk
from operator_steps import recover_unavailable_ranges


def check():
    with Cluster("--query-nodes", "1") as cluster:
        connection = create_table(cluster)
        connection.execute("INSERT INTO item VALUES (1)")
        survivor = cluster.get_nodes("storage")[0]
        time.sleep(1)
        copy_path = copy_disk(cluster, survivor)
        connection.execute("INSERT INTO item VALUES (2)")
        time.sleep(4)
        for node in cluster.get_nodes("storage"):
            cluster.kill_node(node)
        if not IS_CONTROL:
            restore_disk(survivor, copy_path)
        command = [*survivor["command"], "--accept-old-disk"]
        cluster.restart_node(survivor, command)
        time.sleep(8)
        recover_unavailable_ranges(cluster)
        cluster.connect("shop").execute("INSERT INTO item VALUES (3)")
        stop_node(cluster, survivor)
        cluster.restart_node(survivor, command)
        time.sleep(8)
        refusals = set()
        for listed in list_ranges(cluster):
            if not listed.get("leader_node_id"):
                status, body = cluster.call_admin("POST", f"/v1/ranges/{listed['range_id']}/recover", {"accept_data_loss": True})
                if status >= 300:
                    refusals.add((status, body["detail"].replace(f"range {listed['range_id']}", "range N")))
        ids = list_ids(cluster)
        if not ids or 3 not in ids:
            return f"after the restart, item has {ids}, expected the acknowledged row 3; `range recover` gave {sorted(refusals)[:2]}"


run_case(check)
