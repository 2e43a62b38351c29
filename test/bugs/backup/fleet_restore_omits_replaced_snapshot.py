"""Promise: `backup restore` returns each database with its snapshots, or lists them as lost.

A database of the first version is restored in place before any other change since the upgrade. `backup restore` then silently lacks
its snapshot `before restore`. CONTROL=1 writes to the database first.
"""
import os
import time

from backup_helpers import get_timestamp, run_restore, wait_for_upload
from cluster import BALTRADB, Cluster, IS_CONTROL, run_case


def check():
    with Cluster("--query-nodes", "1", binary=os.environ["BALTRADB_PREVIOUS"]) as cluster:
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE item AS SELECT 1 AS id")
        cluster.kill_all()
        cluster.binary = BALTRADB
        cluster.start()
        time.sleep(6)
        wait_for_upload(cluster)
        if IS_CONTROL:
            cluster.connect("shop").execute("INSERT INTO item VALUES (2)")
        status, body = cluster.call_admin("POST", "/v1/databases/shop/restore", {"timestamp": get_timestamp()})
        assert status == 200, (status, body)
        time.sleep(11)
        cluster.kill_all()
        with Cluster("--query-nodes", "1") as new_cluster:
            exit_status, report, _ = run_restore(new_cluster, os.path.join(cluster.directory, "backup"))
            snapshots = new_cluster.call_admin("GET", "/v1/databases/shop/snapshots")[1]["snapshots"]
            if snapshots != [body["replaced_snapshot"]]:
                return f"`backup restore` exited with {exit_status} and reported {report}; the snapshots are {snapshots}, expected {body['replaced_snapshot']}"


run_case(check)
