"""After `range recover --skip-restore` of a range other than home, new snapshots and `backup restore` have the rows of the database.

The survivor has missed an uploaded UPDATE, so the backup has changes that the database lacks. See docs/restore.md, and docs/operations.md, Recover lost ranges.
CONTROL=1 keeps the survivor running, so no commit is lost.
"""
import os
import time

from backup_helpers import run_restore
from cluster import Cluster, IS_CONTROL, PASSWORD, run_case, wait_until
from operator_steps import recover_unavailable_ranges
from recovery_plan_steps import wait_until_restorable
from split_database_steps import create_scattered_database, find_nodes, make_cluster, start_suitable_cluster

QUERY = "SELECT count(*), count(*) FILTER (WHERE body LIKE 'changed%'), md5(string_agg(item::text, '' ORDER BY id)) FROM item"


def check():
    with start_suitable_cluster(make_cluster, create_scattered_database) as (cluster, (lost_ids, replica_ids)):
        survivor, = find_nodes(cluster, set(replica_ids) - set(lost_ids))
        if not IS_CONTROL:
            cluster.kill_node(survivor)
        cluster.connect("shop").execute("UPDATE item SET body = 'changed' WHERE id % 100 = 0; DELETE FROM item WHERE id % 100 = 1")
        wait_until_restorable(cluster)
        for node in find_nodes(cluster, lost_ids):
            cluster.kill_node(node)
        if not IS_CONTROL:
            cluster.restart_node(survivor)
        time.sleep(8)
        recover_unavailable_ranges(cluster, skips_restore=True)
        assert cluster.call_admin("PATCH", "/v1/databases/shop", {"suspended": False})[0] == 200
        connection = cluster.connect("shop")
        connection.execute("INSERT INTO item VALUES (0, 'after the recovery')")
        time.sleep(10)
        snapshot_id = wait_until(lambda: cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[1].get("id"), 60, "a snapshot")
        expected = connection.execute(QUERY).fetchone()
        status, body = cluster.call_admin("POST", "/v1/databases", {"name": "copy", "password": PASSWORD, "source": {"database": "shop", "snapshot_id": snapshot_id}})
        states = {"the clone of the snapshot": cluster.connect("copy").execute(QUERY).fetchone() if status == 201 else (status, body)}
        cluster.kill_all()
        with Cluster("--query-nodes", "1") as restored:
            exit_status, _, error_text = run_restore(restored, os.path.join(cluster.directory, "backup"), "--database", "shop")
            states[f"`backup restore` ({exit_status=})"] = restored.connect("shop").execute(QUERY).fetchone() if exit_status == 0 else error_text
        return "; ".join(f"{name} has {state}, expected {expected}" for name, state in states.items() if state != expected)


run_case(check)
