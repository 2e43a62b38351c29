"""Promise: a deleted database never returns data again; `range recover` refuses while the survivor cannot read the backup store.

The survivor missed a deletion, and restarts while the shared directory of the backup is not mounted. The empty mount point has no
tombstone, so the recovery succeeds, and the database stays revived after the directory returns. CONTROL=1 keeps the directory.
"""
import os
import time

from cluster import Cluster, IS_CONTROL, run_case
from helpers import list_ranges
from old_disk_steps import create_table, list_ids
from operator_steps import recover_unavailable_ranges, wait_until_live


def check():
    with Cluster("--query-nodes", "1") as cluster:
        store = os.path.join(cluster.directory, "backup")
        create_table(cluster).execute("INSERT INTO item VALUES (1)")
        range_id = list_ranges(cluster, "shop")[0]["range_id"]
        time.sleep(6)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        cluster.kill_node(survivor)
        assert cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 204
        for node in lost_nodes:
            cluster.kill_node(node)
        if not IS_CONTROL:
            os.rename(store, store + ".volume")
            os.mkdir(store)
        cluster.restart_node(survivor)
        time.sleep(5)
        wait_until_live(cluster, survivor)
        status, _ = cluster.call_admin("POST", f"/v1/ranges/{range_id}/recover", {"accept_data_loss": True})
        if not IS_CONTROL:
            os.rename(store, store + ".mount-point")
            os.rename(store + ".volume", store)
        recover_unavailable_ranges(cluster)
        time.sleep(15)
        if (ids := list_ids(cluster)) is not None:
            return f"`range recover` got {status} without the store, and the deleted database returned the rows {ids}"


run_case(check)
