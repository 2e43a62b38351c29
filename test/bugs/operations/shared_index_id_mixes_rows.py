"""Promise: no statement silently reads or changes the rows of another table.

Under a BEFORE TRUNCATE trigger that truncates another table or creates a sequence, b8828e1 stores one index ID for both objects. Statements on
them must be refused with both names until one gets new storage, and must then give only their own rows. CONTROL=1 uses AFTER triggers.
"""
import os
import subprocess

import psycopg

from cluster import BALTRADB, PASSWORD, Cluster, IS_CONTROL, run_case

TIMING = "AFTER" if IS_CONTROL else "BEFORE"
SETUP = (
    "CREATE TABLE item (id int PRIMARY KEY)",
    "CREATE TABLE summary (id int PRIMARY KEY)",
    "CREATE SEQUENCE ticket",
    "CREATE FUNCTION run_nested() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN {}; RETURN NULL; END'",
    f"CREATE TRIGGER run_nested {TIMING} TRUNCATE ON item EXECUTE FUNCTION run_nested()",
    "TRUNCATE item",
    "INSERT INTO item VALUES (1)",
)
# Each database has the statement that gives the other object a new index ID, that object's name, and a query that reads it.
CASES = {
    "tables": ("TRUNCATE summary", "summary", "SELECT id FROM summary"),
    "sequence": ("ALTER SEQUENCE ticket RESTART", "ticket", "SELECT nextval('ticket')"),
}


def check_database(cluster, name):
    separation, other_name, other_query = CASES[name]

    def dump():
        return subprocess.run(["pg_dump", cluster.get_url(name)], capture_output=True, text=True, env={**os.environ, "PGPASSWORD": PASSWORD})

    with cluster.connect(name) as connection:
        if not IS_CONTROL:
            for statement in ("INSERT INTO item VALUES (2)", "SELECT id FROM item", "DELETE FROM item", other_query):
                try:
                    yield f"{statement} gives {connection.execute(statement).statusmessage}, expected 55000"
                except psycopg.Error as error:
                    if error.sqlstate != "55000" or "public.item" not in str(error) or f"public.{other_name}" not in str(error):
                        yield f"{statement} gives {error.sqlstate} {error}, expected 55000 with both names"
            if "share index ID" not in dump().stderr:
                yield f"pg_dump of {name} is not refused"
        connection.execute(separation)
        connection.execute("INSERT INTO item VALUES (3)")
    # A clone omits dropped spans at once.
    cluster.create_database(f"{name}-clone", source={"database": name})
    for database in (name, f"{name}-clone"):
        with cluster.connect(database) as connection:
            for table, expected_rows in (("item", [(1,), (3,)]), ("summary", [])):
                rows = connection.execute(f"SELECT id FROM {table} ORDER BY id").fetchall()
                if rows != expected_rows:
                    yield f"{table} in {database} has {rows}, expected {expected_rows}"
    if dump().returncode != 0:
        yield f"pg_dump of {name} fails after {separation}"


def check():
    with Cluster("--query-nodes", "1", binary=os.environ["BALTRADB_RELEASED"]) as cluster:
        for name, (nested_statement, _, _) in CASES.items():
            cluster.create_database(name)
            with cluster.connect(name) as connection:
                for statement in SETUP:
                    connection.execute(statement.format(nested_statement))
        cluster.kill_all()
        cluster.binary = BALTRADB
        cluster.start()
        violations = []
        for name in CASES:
            try:
                violations.extend(check_database(cluster, name))
            except psycopg.Error as error:
                violations.append(f"{name}: {error.sqlstate} {error}")
    return "; ".join(violations)


run_case(check)
