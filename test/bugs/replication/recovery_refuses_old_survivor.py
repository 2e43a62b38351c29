"""Promise: `range recover --accept-data-loss` rebuilds a range from its most advanced survivor, and gives 409 only if a majority or no replica answers.

All three disks are lost, and one node returns from a volume snapshot. Its log says "if no newer replica will return, use
`baltradb range recover`", but that command refuses it, also with --accept-old-disk. CONTROL=1 keeps the survivor's current disk.
"""
import subprocess
import time

from cluster import Cluster, IS_CONTROL, run_case
from helpers import list_ranges, read_restart_log
from old_disk_steps import copy_disk, create_table, list_ids, restore_disk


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
        cluster.restart_node(survivor, [*survivor["command"], *(["--accept-old-disk"] if supports_flag(cluster) else [])])
        time.sleep(8)
        for listed in list_ranges(cluster):
            status, body = cluster.call_admin("POST", f"/v1/ranges/{listed['range_id']}/recover", {"accept_data_loss": True})
            if status == 409 and "use `baltradb range recover`" in read_restart_log(cluster, survivor):
                return f"the node's log advises `range recover`, which gives {status} for range {listed['range_id']}: {body['detail']}"
        ids = list_ids(cluster)
        return None if ids and 1 in ids else f"after the recovery, item has {ids}"


def supports_flag(cluster):
    usage = subprocess.run([cluster.binary, "storage", "--help"], capture_output=True, text=True)
    return "accept-old-disk" in usage.stdout + usage.stderr


run_case(check)
