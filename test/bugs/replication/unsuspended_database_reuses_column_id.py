"""Promise: after `range recover`, a new column is NULL in every existing row.

The survivor of a split database's home range has missed a migration, whose backfill the other ranges keep. `--skip-restore` suspends the database, and
the operator unsuspends it. The next column must not get the ID of the lost one. CONTROL=1 restores the database from the backup.
"""
import time

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import find_node, list_ranges, wait_until_replicated
from operator_steps import recover_unavailable_ranges, wait_until_live
from split_database_steps import find_survivor_id


def check():
    with Cluster("--storage-nodes", "5", "--query-nodes", "1", "--max-range-bytes=128KiB", "--node-cpus", "1") as cluster:
        wait_until_replicated(cluster, 1)
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE filler (id serial PRIMARY KEY, body text)")
        survivor = find_node(cluster, wait_until(lambda: find_survivor_id(cluster, connection), 120, "different replicas"))
        lost_ids = set(list_ranges(cluster, "shop")[0]["replica_node_ids"]) - {survivor["node_id"]}
        cluster.kill_node(survivor)
        connection.execute("ALTER TABLE filler ADD secret text")
        connection.execute("UPDATE filler SET secret = 'token' WHERE id % 50 = 0")
        for node_id in lost_ids:
            cluster.kill_node(find_node(cluster, node_id))
        cluster.restart_node(survivor)
        time.sleep(5)
        wait_until_live(cluster, survivor)
        recover_unavailable_ranges(cluster, skips_restore=not IS_CONTROL)
        assert cluster.call_admin("PATCH", "/v1/databases/shop", {"suspended": False})[0] == 200
        connection = cluster.connect("shop")
        connection.execute("ALTER TABLE filler ADD nickname text")
        if rows := connection.execute("SELECT DISTINCT nickname FROM filler WHERE nickname IS NOT NULL").fetchall():
            return f"a new column has the values {rows}"


run_case(check)
