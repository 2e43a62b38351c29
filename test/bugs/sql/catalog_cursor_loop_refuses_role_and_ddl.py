"""A migration that loops over a cursor on the schemas, and creates a table in each as the schema's owner, gives 0A000 at its second row.

It works in PostgreSQL and in 063643c6, and the rows do not depend on the role. docs/sql.md lists the error only in general terms.
pg_get_userbyid records a read of the identity, as every catalog function does (exec.GetEnvironment), so SET ROLE makes the rows stale,
and the DDL disables the second execution (requiredHash). CONTROL=1 resets the role before each FETCH.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE ROLE alice; CREATE ROLE bob; GRANT alice, bob TO CURRENT_USER;
CREATE SCHEMA tenant_1 AUTHORIZATION alice; CREATE SCHEMA tenant_2 AUTHORIZATION bob"""
MIGRATION = f"""
DO $$DECLARE tenants CURSOR FOR SELECT nspname, pg_get_userbyid(nspowner) AS owner FROM pg_namespace WHERE nspname LIKE 'tenant%';
BEGIN
    FOR tenant IN tenants LOOP
        EXECUTE format('SET LOCAL ROLE %I', tenant.owner);
        EXECUTE format('CREATE TABLE %I.note (id int PRIMARY KEY)', tenant.nspname);
        {"RESET ROLE;" if IS_CONTROL else ""}
    END LOOP;
END$$"""


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        try:
            connection.execute(MIGRATION)
        except psycopg.errors.FeatureNotSupported as error:
            return f"the migration failed: {error.diag.message_primary}"
        table_count = connection.execute("SELECT count(*) FROM pg_class WHERE relname = 'note'").fetchone()[0]
        return None if table_count == 2 else f"the migration created {table_count} tables, expected 2"


run_case(check)
