"""Promise: a deleted database never returns data again. `backup restore` returns every live database.

One replica is down while a database is deleted (204, with its tombstone in the store). The two others are lost, and `range recover`
continues from the first. The database serves its rows again. It also accepts commits and snapshots, which `backup restore` omits.
CONTROL=1 keeps the survivor running during the deletion.
"""
import os
import time

import psycopg

from backup_helpers import run_restore, wait_for_upload
from cluster import PASSWORD, Cluster, IS_CONTROL, run_case
from operator_steps import recover_unavailable_ranges, wait_until_replicated


def read_rows(cluster, name):
    try:
        with cluster.connect(name) as connection:
            return connection.execute("TABLE item").fetchall()
    except psycopg.OperationalError:
        return None


def check():
    with Cluster() as cluster:
        store = os.path.join(cluster.directory, "backup")
        wait_until_replicated(cluster)
        for name in ("deleted", "suspended", "rotated"):
            cluster.create_database(name)
            cluster.connect(name).execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
        wait_for_upload(cluster)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        if not IS_CONTROL:
            cluster.kill_node(survivor)
        assert cluster.call_admin("DELETE", "/v1/databases/deleted")[0] == 204
        assert cluster.call_admin("PATCH", "/v1/databases/suspended", {"suspended": True})[0] == 200
        assert cluster.call_admin("PATCH", "/v1/databases/rotated", {"password": PASSWORD + "-new"})[0] == 200
        time.sleep(1)
        for node in lost_nodes:
            cluster.kill_node(node)
        if not IS_CONTROL:
            cluster.restart_node(survivor)
        time.sleep(5)
        recover_unavailable_ranges(cluster)
        # This avoids the query nodes' cached versions, which are a bug of their own.
        for node in cluster.get_nodes("query"):
            cluster.kill_node(node)
            cluster.restart_node(node)
        time.sleep(8)
        print("with the old password:", {name: read_rows(cluster, name) for name in ("suspended", "rotated")})
        rows = read_rows(cluster, "deleted")
        if rows is None:
            return None
        cluster.connect("deleted").execute("INSERT INTO item VALUES (2)")
        snapshot_status = cluster.call_admin("POST", "/v1/databases/deleted/snapshots", {})[0]
        cluster.kill_all()
        with Cluster("--backup-url", store) as new_cluster:
            exit_status = run_restore(new_cluster, store)[0]
            return (f"the deleted database returned {rows} after `range recover`; a new commit and a snapshot ({snapshot_status}) succeeded; "
                    f"`backup restore` then exited with {exit_status}, and GET of the database gives {new_cluster.call_admin('GET', '/v1/databases/deleted')[0]}")


run_case(check)
