"""A routine's cursor over a write gives 0A000 after DDL on an unrelated object, which another session or a temporary table can cause.

PostgreSQL 17 and 063643c6 return the rows. No retry loop handles 0A000. Promise: docs/writes.md: PL/pgSQL cursors work as in PostgreSQL 17.
Cause: createWritingCursor compares the hash of the whole catalog. CONTROL=1 leaves out the DDL.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE counter (value int); INSERT INTO counter VALUES (0);
CREATE FUNCTION increment_counter() RETURNS refcursor LANGUAGE plpgsql AS $$
DECLARE changed refcursor := 'changed'; BEGIN OPEN changed FOR UPDATE counter SET value = value + 1 RETURNING value; RETURN changed; END $$
"""


def check() -> str:
    violations = []
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop", budget={})
        writer, migrator = cluster.connect("shop"), cluster.connect("shop")
        writer.execute(SCHEMA)
        for connection, statement in ((migrator, "CREATE TABLE unrelated ()"), (writer, "CREATE TEMP TABLE report () ON COMMIT DROP")):
            try:
                with writer.transaction():
                    writer.execute("SELECT increment_counter()")
                    if not IS_CONTROL:
                        connection.execute(statement)
                    writer.execute("FETCH ALL changed")
            except psycopg.errors.FeatureNotSupported:
                violations.append(f"FETCH got 0A000 after {statement}")
    return "; ".join(violations)


run_case(check)
