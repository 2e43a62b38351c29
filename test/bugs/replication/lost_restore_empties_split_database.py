"""Promise (docs/operations.md): `range recover` loses the commits that only the lost replicas had, and a restore is atomic.

A database spans several ranges on five nodes. One replica of its home range is down during a restore in place, and the other two are then lost.
The rows were committed long before, and both the replaced and the restored state have all of them. So they must outlast the recovery.
CONTROL=1 leaves out the restore.
"""
import time

from backup_helpers import wait_for_upload
from cluster import IS_CONTROL, run_case
from split_database_steps import ROW_COUNT, create_split_database, find_nodes, make_cluster, recover_from_survivor


def check():
    with make_cluster() as cluster:
        survivor, *lost_nodes = find_nodes(cluster, create_split_database(cluster)[0])
        snapshot_id = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[1]["id"]
        cluster.connect("shop").execute("CREATE TABLE note (id int)")
        wait_for_upload(cluster)
        cluster.kill_node(survivor)
        if not IS_CONTROL:
            assert cluster.call_admin("POST", "/v1/databases/shop/restore", {"snapshot_id": snapshot_id})[0] == 200
        # This outlasts the delay that every restore of a split database has before it reclaims rows.
        time.sleep(35)
        assert cluster.connect("shop").execute("SELECT count(*) FROM item").fetchone()[0] == ROW_COUNT
        recover_from_survivor(cluster, survivor, lost_nodes)
        row_count = cluster.connect("shop").execute("SELECT count(*) FROM item").fetchone()[0]
        if row_count != ROW_COUNT:
            return f"item has {row_count} of {ROW_COUNT} rows"


run_case(check)
