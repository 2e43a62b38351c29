"""Promise (docs/schema.md): after `range recover`, a new attribute of a composite type is NULL in every stored value, or is refused.

The survivor of a split database's home range has missed ADD ATTRIBUTE and its backfill, which the other ranges keep.
Another ADD ATTRIBUTE, or ADD COLUMN of a table whose row type is stored, follows the recovery. CONTROL=1 leaves out the lost migration.
"""
import contextlib
import time

import psycopg

from cluster import IS_CONTROL, run_case
from operator_steps import wait_until_replicated
from split_database_steps import find_nodes, make_cluster, recover_from_survivor


def check():
    with make_cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute("CREATE TYPE address AS (zip int); CREATE TABLE person (age int); CREATE TABLE item (id int PRIMARY KEY, body text, address address, person person)")
            connection.execute("INSERT INTO item SELECT i, repeat(md5(i::text), 64), ROW(1)::address, ROW(1)::person FROM generate_series(1, 6000) i")
        time.sleep(25)
        wait_until_replicated(cluster)
        survivor, *lost_nodes = find_nodes(cluster, cluster.call_admin("GET", "/v1/databases/shop/ranges")[1]["ranges"][0]["replica_node_ids"])
        cluster.kill_node(survivor)
        if not IS_CONTROL:
            with cluster.connect("shop") as connection:
                connection.execute("ALTER TYPE address ADD ATTRIBUTE secret text; ALTER TABLE person ADD secret text")
                connection.execute("UPDATE item SET address = ROW(1, 'token'), person = ROW(1, 'token') WHERE id % 100 = 0")
        recover_from_survivor(cluster, survivor, lost_nodes)
        for change, field in (("ALTER TYPE address ADD ATTRIBUTE city text", "(address).city"), ("ALTER TABLE person ADD credit int", "(person).credit")):
            with contextlib.suppress(psycopg.errors.FeatureNotSupported), cluster.connect("shop") as connection:
                connection.execute(change)
                if (result := connection.execute(f"SELECT count({field}), max({field}) FROM item").fetchone()) != (0, None):
                    return f"the count and maximum of {field} are {result}"


run_case(check)
