"""Promise (docs/backup.md, Restore a lost cluster): an intact backup restores a database with each acknowledged snapshot, and is not reported as incomplete.

A cluster of b8828e1, whose backup has no manifest, is upgraded. It is lost right after its first snapshot, when a range's leader may not have written its
checkpoint yet. CONTROL=1 waits for `restorable_through` first.
"""
import os

from backup_helpers import get_restorable_time, run_restore
from cluster import BALTRADB, Cluster, IS_CONTROL, run_case, wait_until


def check():
    with Cluster("--query-nodes", "1", binary=os.environ["BALTRADB_RELEASED"]) as cluster:
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE item AS SELECT 1 AS id")
        assert cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201
        cluster.kill_all()
        cluster.binary = BALTRADB
        cluster.start()
        if IS_CONTROL:
            wait_until(lambda: get_restorable_time(cluster), 60, "restorable_through")
        assert cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201
        cluster.kill_all()
        with Cluster("--query-nodes", "1") as new_cluster:
            exit_status, report, error = run_restore(new_cluster, os.path.join(cluster.directory, "backup"), "--database", "shop")
            if exit_status != 0:
                return f"`backup restore` exited with {exit_status}: {error}; {report}"
    return None


run_case(check)
