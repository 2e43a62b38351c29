"""Promise: a statement ends with a result or an error.

`range recover --skip-restore` loses the record of a new sequence outside the home range. The catalog keeps the sequence, and its uses must fail before their
statement_timeout, and RESTART and DROP must work. After a restore, the sequence works. CONTROL=1 keeps the survivor running.
"""

import contextlib
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import list_ranges
from operator_steps import wait_until_replicated
from split_database_steps import find_nodes, find_survivor_id, recover_from_survivor

STATEMENTS = (
    "SELECT nextval('number')", "INSERT INTO item VALUES (nextval('number'))", "SELECT setval('number', 500)", "SELECT * FROM number",
    "SELECT * FROM pg_sequences", "ALTER SEQUENCE number INCREMENT 2",
)


def list_replica_ids(cluster):
    return [listed["replica_node_ids"] for listed in list_ranges(cluster, "shop")]


def choose_survivor(cluster, connection):
    """Returns a node of the last range, and its two other nodes, whose loss leaves the home range a current replica. Returns None while replicas move."""
    if not find_survivor_id(cluster, connection):
        return None
    home_ids, *_, last_ids = replica_ids = list_replica_ids(cluster)
    time.sleep(5)
    if list_replica_ids(cluster) != replica_ids or set(home_ids) == set(last_ids):
        return None
    survivor_id = min(last_ids, key=lambda node_id: node_id not in home_ids)
    return find_nodes(cluster, [survivor_id])[0], find_nodes(cluster, set(last_ids) - {survivor_id})


def check(skips_restore):
    with Cluster("--storage-nodes", "5", "--query-nodes", "1", "--max-range-bytes=128KiB", "--node-cpus", "1") as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE filler (id serial PRIMARY KEY, body text); CREATE TABLE item (id int)")
        survivor, lost_nodes = wait_until(lambda: choose_survivor(cluster, connection), 180, "different, stable replicas")
        if not IS_CONTROL:
            cluster.kill_node(survivor)
        connection.execute("CREATE SEQUENCE number; CREATE SEQUENCE unused")
        assert cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201
        recover_from_survivor(cluster, survivor, lost_nodes, skips_restore)
        connection = cluster.connect("shop", options="-c statement_timeout=20s")
        expected_sqlstate = "XX001" if skips_restore and not IS_CONTROL else None
        for statement in STATEMENTS:
            for scope in (contextlib.nullcontext, connection.transaction):
                sqlstate = None
                try:
                    with scope():
                        connection.execute("SELECT count(*) FROM item")
                        connection.execute(statement)
                except psycopg.Error as error:
                    sqlstate = error.sqlstate
                if sqlstate != expected_sqlstate:
                    return f"{statement} gave SQLSTATE {sqlstate}, expected {expected_sqlstate}"
        connection.execute("ALTER SEQUENCE number RESTART WITH 1000")
        connection.execute("DROP SEQUENCE unused")
        assert connection.execute("SELECT nextval('number')").fetchall() == [(1000,)]
        assert connection.execute("SELECT last_value FROM pg_sequences WHERE sequencename <> 'filler_id_seq'").fetchall() == [(1000,)]


run_case(lambda: check(skips_restore=True) or check(skips_restore=False))
