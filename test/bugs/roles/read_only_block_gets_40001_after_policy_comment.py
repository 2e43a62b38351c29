"""A role's READ ONLY block gets 40001 after DDL that hides no row: a comment on a policy, or a rename of a column or function that it names.

PostgreSQL 17 returns the same rows as before.
Promise: docs/sql.md says that a READ ONLY block keeps the schema and the rows of its first query, and docs/roles.md allows 40001 only once its role loses access.
Cause: mayHideRowsByPolicy compares whole policies with reflect.DeepEqual, which includes their comment and the names in their text.
CONTROL=1 comments on the table, and renames a column and a function that the policy does not name.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SETUP = """
CREATE ROLE member; GRANT member TO CURRENT_USER;
CREATE TABLE settings (id int PRIMARY KEY); CREATE TABLE notes (id int PRIMARY KEY, tenant int, body text);
INSERT INTO notes VALUES (1, 1), (2, 2); GRANT SELECT ON settings, notes TO member;
CREATE FUNCTION get_tenant() RETURNS int STABLE RETURN 1; CREATE FUNCTION get_unused() RETURNS int STABLE RETURN 1;
ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON notes USING (tenant = get_tenant())
"""
MIGRATIONS = (
    ["COMMENT ON TABLE notes IS 'text'", "ALTER TABLE notes RENAME body TO content", "ALTER FUNCTION get_unused RENAME TO get_other"] if IS_CONTROL else
    ["COMMENT ON POLICY own ON notes IS 'text'", "ALTER TABLE notes RENAME tenant TO tenant_id", "ALTER FUNCTION get_tenant RENAME TO get_tenant_id"])


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        owner, reader = cluster.connect("shop"), cluster.connect("shop")
        owner.execute(SETUP)
        failures = []
        for migration in MIGRATIONS:
            for statement in ("BEGIN READ ONLY", "SET LOCAL ROLE member", "TABLE settings", "SELECT id FROM notes"):
                reader.execute(statement)
            owner.execute(migration)
            try:
                assert reader.execute("SELECT id FROM notes").fetchall() == [(1,)]
            except psycopg.errors.SerializationFailure:
                failures.append(migration)
            reader.execute("ROLLBACK")
        return f"expected the row 1, got 40001 after each of {failures}" if failures else None


run_case(check)
