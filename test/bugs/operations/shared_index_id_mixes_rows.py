"""Promise: the data of a release opens whole.

Under a BEFORE TRUNCATE trigger that truncates another table, b8828e1 stores one index ID for both tables. Until one is truncated or dropped,
each returns the other's rows. CONTROL=1 uses an AFTER trigger.
"""
import os

from cluster import BALTRADB, Cluster, IS_CONTROL, run_case


def check():
    with Cluster("--query-nodes", "1", binary=os.environ["BALTRADB_RELEASED"]) as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            for statement in (
                "CREATE TABLE item (id int PRIMARY KEY)",
                "CREATE TABLE summary (id int PRIMARY KEY)",
                "CREATE FUNCTION clear_summary() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN TRUNCATE summary; RETURN NULL; END'",
                f"CREATE TRIGGER clear_summary {'AFTER' if IS_CONTROL else 'BEFORE'} TRUNCATE ON item EXECUTE FUNCTION clear_summary()",
                "TRUNCATE item",
            ):
                connection.execute(statement)
        cluster.kill_all()
        cluster.binary = BALTRADB
        cluster.start()
        with cluster.connect("shop") as connection:
            connection.execute("INSERT INTO item VALUES (1)")
            rows = connection.execute("SELECT id FROM summary").fetchall()
    return f"summary has {rows}, expected no row" if rows else ""


run_case(check)
