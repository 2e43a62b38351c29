"""A role's READ ONLY block counts five rows, and then, without an error, two, because another session has added a policy meanwhile.

PostgreSQL 17 makes the policy wait for the block, which counts five both times.

Promise: docs/sql.md says that every transaction is serializable, and that a READ ONLY block keeps the schema and the rows of its first
query. docs/roles.md allows 40001 here, but no other result.
Cause: checkLatestAccess restarts the statement under the latest catalog, even if an earlier statement has read the table under the old one.
CONTROL=1 adds the policy before the block begins.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """CREATE ROLE analyst; GRANT analyst TO CURRENT_USER; CREATE TABLE note (id int PRIMARY KEY);
INSERT INTO note SELECT generate_series(1, 5); GRANT SELECT ON note TO analyst"""
MIGRATION = "ALTER TABLE note ENABLE ROW LEVEL SECURITY; CREATE POLICY first_rows ON note USING (id <= 2)"


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop", budget={})
        owner, reader = cluster.connect("shop"), cluster.connect("shop")
        owner.execute(SCHEMA)
        if IS_CONTROL:
            owner.execute(MIGRATION)
        reader.execute("SET ROLE analyst")
        reader.execute("BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY")
        first_count = reader.execute("SELECT count(*) FROM note").fetchone()[0]
        if not IS_CONTROL:
            owner.execute(MIGRATION)
        try:
            second_count = reader.execute("SELECT count(*) FROM note").fetchone()[0]
        except psycopg.errors.SerializationFailure:
            return None
        return None if first_count == second_count else f"expected {first_count} rows again or 40001, got {second_count}"


run_case(check)
