"""Promise: `backup restore` returns the databases of the cluster, and no deleted one.

`range recover` loses the creation of a database that is in the backup. The app creates it again, and later deletes it. The first
has no tombstone, so `backup restore` returns the name with its rows and password. CONTROL=1 loses nothing in the recovery.
"""
import os
import time

from backup_helpers import run_restore
from cluster import Cluster, IS_CONTROL, run_case
from helpers import wait_until_replicated
from old_disk_steps import list_ids
from operator_steps import recover_unavailable_ranges, wait_until_live


def check():
    with Cluster("--query-nodes", "1") as old_cluster:
        store = os.path.join(old_cluster.directory, "backup")
        wait_until_replicated(old_cluster)
        survivor, *lost_nodes = old_cluster.get_nodes("storage")
        if not IS_CONTROL:
            old_cluster.kill_node(survivor)
        old_cluster.create_database("shop")
        old_cluster.connect("shop").execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
        time.sleep(10)
        for node in lost_nodes:
            old_cluster.kill_node(node)
        if not IS_CONTROL:
            old_cluster.restart_node(survivor)
        time.sleep(5)
        wait_until_live(old_cluster, survivor)
        recover_unavailable_ranges(old_cluster, skips_restore=True)
        if not IS_CONTROL:
            old_cluster.create_database("shop")
        assert old_cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 204
        time.sleep(10)
        old_cluster.kill_all()
        with Cluster("--backup-url", store) as new_cluster:
            exit_status = run_restore(new_cluster, store)[0]
            if (ids := list_ids(new_cluster)) is not None:
                return f"`backup restore` exited with {exit_status}, and the deleted name returned the rows {ids}"


run_case(check)
