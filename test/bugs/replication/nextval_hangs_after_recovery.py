"""Promise: a statement ends with a result or an error.

The survivor lacks the record of a new sequence outside the home range. After `range recover`, the sequence must work in every
statement or be missing from the catalog, and then be creatable. CONTROL=1 keeps the survivor running.
"""

import contextlib

import psycopg

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import list_ranges
from operator_steps import wait_until_replicated

STATEMENTS = (
    "SELECT nextval('number')", "INSERT INTO item VALUES (nextval('number'))", "SELECT setval('number', 500)", "SELECT * FROM number",
    "SELECT * FROM pg_sequences", "ALTER SEQUENCE number INCREMENT 2",
)


def check():
    with Cluster("--query-nodes", "1", "--max-range-bytes", "256KiB", "--placement-interval", "200ms") as cluster:
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE item AS SELECT i, repeat(md5(i::text), 40) FROM generate_series(1, 250) i")
        wait_until(lambda: len(list_ranges(cluster, "shop")) > 1, 60, "split of the database")
        wait_until_replicated(cluster)
        assert cluster.call_admin("POST", "/v1/check-consistency")[0] == 200
        survivor, returning_node, lost_node = cluster.get_nodes("storage")
        if not IS_CONTROL:
            cluster.kill_node(survivor)
        cluster.connect("shop").execute("CREATE SEQUENCE number; CREATE SEQUENCE unused")
        path = f"/v1/ranges/{list_ranges(cluster, 'shop')[-1]['range_id']}/recover"
        cluster.kill_node(returning_node)
        cluster.kill_node(lost_node)
        if not IS_CONTROL:
            cluster.restart_node(survivor)
        wait_until(lambda: cluster.call_admin("POST", path, {"accept_data_loss": True})[0] == 200, 120, "recovery of the last range")
        cluster.restart_node(returning_node)
        connection = cluster.connect("shop", options="-c statement_timeout=20s")
        connection.execute("SELECT count(*) FROM item")
        if connection.execute("SELECT to_regclass('number')").fetchone()[0] is None:
            connection.execute("CREATE SEQUENCE number; CREATE SEQUENCE unused")
        for statement in STATEMENTS:
            for scope in (contextlib.nullcontext, connection.transaction):
                sqlstate = None
                try:
                    with scope():
                        connection.execute("SELECT count(*) FROM item")
                        connection.execute(statement)
                except psycopg.Error as error:
                    sqlstate = error.sqlstate
                if sqlstate:
                    return f"{statement} gave SQLSTATE {sqlstate}, expected none"
        connection.execute("ALTER SEQUENCE number RESTART WITH 1000")
        connection.execute("DROP SEQUENCE unused")
        assert connection.execute("SELECT nextval('number')").fetchall() == [(1000,)]
        assert connection.execute("SELECT last_value FROM pg_sequences").fetchall() == [(1000,)]


run_case(check)
