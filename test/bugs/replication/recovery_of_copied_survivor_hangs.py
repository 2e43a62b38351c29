"""Promise: `range recover` rebuilds a range from its survivor, or refuses with 409 and no effect.

The only survivor runs from a copy of its directory, so it waits for its lost peers. `range recover` rewrites the range, and then
waits 2 minutes for a leader that the node does not elect. Its error does not name --accept-old-disk. CONTROL=1 makes no copy.
"""
import time

from cluster import Cluster, IS_CONTROL, run_case
from helpers import list_ranges, stop_node
from old_disk_steps import copy_disk, create_table, restore_disk
from operator_steps import wait_until_live


def check():
    with Cluster("--query-nodes", "1") as cluster:
        create_table(cluster)
        range_id = list_ranges(cluster, "shop")[0]["range_id"]
        survivor, *lost_nodes = cluster.get_nodes("storage")
        time.sleep(2)
        for node in lost_nodes:
            cluster.kill_node(node)
        stop_node(cluster, survivor)
        if not IS_CONTROL:
            restore_disk(survivor, copy_disk(cluster, survivor))
        cluster.restart_node(survivor)
        time.sleep(5)
        wait_until_live(cluster, survivor)
        start_time = time.monotonic()
        status, body = cluster.call_admin("POST", f"/v1/ranges/{range_id}/recover", {"accept_data_loss": True}, timeout=150)
        if status not in (200, 409):
            return f"after {time.monotonic() - start_time:.0f} s, `range recover` got {status}: {body}"


run_case(check)
