"""Promise: a deletion is final through `backup restore` and `range recover`.

An app deletes a name (404) and then creates it. `range recover` loses that database. A later DELETE finds the first tombstone of the name
and records no new time, so `backup restore` creates the database and exits with 0. CONTROL=1 omits the first DELETE.
"""
import os
import time

from backup_helpers import run_restore
from cluster import Cluster, IS_CONTROL, run_case
from helpers import wait_until_replicated
from operator_steps import recover_unavailable_ranges


def check():
    with Cluster("--query-nodes", "1") as cluster:
        wait_until_replicated(cluster)
        if not IS_CONTROL:
            assert cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 404
        survivor, *lost_nodes = cluster.get_nodes("storage")
        cluster.kill_node(survivor)
        time.sleep(1)
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE item AS SELECT 1 AS id")
        assert cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201
        upload_time = time.monotonic()
        for node in lost_nodes:
            cluster.kill_node(node)
        cluster.restart_node(survivor)
        time.sleep(5)
        recover_unavailable_ranges(cluster, skips_restore=True)
        # deletedNameMargin is 10 s.
        time.sleep(max(0, upload_time + 13 - time.monotonic()))
        status, body = cluster.call_admin("DELETE", "/v1/databases/shop")
        assert status == 404, (status, body)
        store = os.path.join(cluster.directory, "backup")
        print(os.listdir(os.path.join(store, "deleted")))
        cluster.kill_all()
        with Cluster("--query-nodes", "1") as new_cluster:
            exit_status, report, _ = run_restore(new_cluster, store)
            print(exit_status, report)
            if new_cluster.call_admin("GET", "/v1/databases/shop")[0] == 200:
                return f"`backup restore` exited with {exit_status}, and the deleted name returns {new_cluster.connect('shop').execute('TABLE item').fetchall()}"


run_case(check)
