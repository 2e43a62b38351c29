"""Promise: after `range recover`, no ID is issued twice; a new table is empty.

The survivor of a split database's home range lacks a CREATE TABLE, whose rows are in a range that kept them. After the recovery,
the next CREATE TABLE gets the same ID, and the new table returns the lost table's rows. CONTROL=1 keeps the survivor current.
"""
import time

import psycopg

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
        if not IS_CONTROL:
            cluster.kill_node(survivor)
        connection.execute("CREATE TABLE api_key (id int PRIMARY KEY, secret text)")
        connection.execute("INSERT INTO api_key VALUES (1, 'secret 1'), (2, 'secret 2')")
        connection.close()
        time.sleep(2)
        for node_id in lost_ids:
            cluster.kill_node(find_node(cluster, node_id))
        if not IS_CONTROL:
            cluster.restart_node(survivor)
        time.sleep(5)
        wait_until_live(cluster, survivor)
        recover_unavailable_ranges(cluster)
        connection = cluster.connect("shop")
        try:
            connection.execute("CREATE TABLE comment (id int PRIMARY KEY, body text)")
            rows = connection.execute("TABLE comment").fetchall()
        except psycopg.Error as error:
            return f"a new table got {error.sqlstate}: {error}"
        if rows:
            return f"a new table returned {rows}; `db check` reports {cluster.call_admin('POST', '/v1/databases/shop/check-indexes')[1]}"


run_case(check)
