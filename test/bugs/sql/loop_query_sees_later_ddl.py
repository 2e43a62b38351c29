"""The catalog query of a PL/pgSQL FOR loop does not see the DDL of the loop's body (docs/schema.md, System catalogs).

One DO block converts each timestamp column of the tables that lack a marker column, and adds that marker. Another creates a view
for each table and view. CONTROL=1 sorts the rows, which reads all of them before the first run of the body.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

ORDER_CLAUSE = "ORDER BY 1" if IS_CONTROL else ""
SCHEMA = """
CREATE TABLE post (id int PRIMARY KEY, created_at timestamp, updated_at timestamp);
CREATE TABLE tag (id int PRIMARY KEY, created_at timestamp);
CREATE SCHEMA api;
CREATE TABLE api.item (id int);
"""
CONVERSION = f"""DO $$ DECLARE r record; BEGIN
    FOR r IN SELECT c.table_name, c.column_name FROM information_schema.columns c
        WHERE c.table_schema = 'public' AND c.data_type = 'timestamp without time zone'
        AND NOT EXISTS (SELECT FROM information_schema.columns m WHERE m.table_name = c.table_name AND m.column_name = 'migrated_at') {ORDER_CLAUSE}
    LOOP
        EXECUTE format('ALTER TABLE %I ALTER %I TYPE timestamptz, ADD IF NOT EXISTS migrated_at date', r.table_name, r.column_name);
    END LOOP;
END $$"""
VIEW_CREATION = f"""DO $$ DECLARE relation_name text; BEGIN
    FOR relation_name IN SELECT tablename FROM pg_tables WHERE schemaname = 'api'
        UNION ALL SELECT viewname FROM pg_views WHERE schemaname = 'api' {ORDER_CLAUSE}
    LOOP
        EXECUTE format('CREATE VIEW api.%I AS TABLE api.%I', relation_name || '_v1', relation_name);
    END LOOP;
END $$"""
# Each entry has a description, a block, a query, and that query's rows after the block on PostgreSQL 17.
CASES = [
    ("unconverted columns", CONVERSION,
     "SELECT table_name || '.' || column_name FROM information_schema.columns WHERE table_schema = 'public' AND data_type = 'timestamp without time zone'", []),
    ("views", VIEW_CREATION, "SELECT viewname FROM pg_views WHERE schemaname = 'api'", ["item_v1"])]


def check():
    violations = []
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            for description, block, query, expected in CASES:
                try:
                    connection.execute(block)
                except psycopg.errors.FeatureNotSupported:
                    continue
                if (actual := sorted(value for value, in connection.execute(query))) != expected:
                    violations.append(f"{description}: expected {expected}, got {actual}")
    return "; ".join(violations) or None


run_case(check)
