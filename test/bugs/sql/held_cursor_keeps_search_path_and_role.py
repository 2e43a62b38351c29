"""A WITH HOLD cursor does not return the rows of an earlier search_path or role, and its COMMIT omits no write.

PostgreSQL 17 calls the cursor's functions at FETCH, and again at COMMIT for a scrollable one. It gives 'b', an error and 2 for the three checks.
docs/sql.md allows 0A000 instead. CONTROL=1 runs each SET before DECLARE.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE SCHEMA a; CREATE TABLE a.tenant AS SELECT 'a' AS name;
CREATE SCHEMA b; CREATE TABLE b.tenant AS SELECT 'b' AS name;
CREATE FUNCTION get_tenant() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT name FROM tenant); END';
CREATE ROLE visitor; GRANT visitor TO current_user;
CREATE TABLE item AS SELECT generate_series(1, 2) AS id; CREATE TABLE audit (id int);
CREATE FUNCTION record_read(id int) RETURNS int LANGUAGE plpgsql AS $$
BEGIN IF current_setting('app.audit') = 'on' THEN INSERT INTO public.audit VALUES (id); END IF; RETURN id; END $$
"""


def fetch_value(cluster, query, change, is_fetched_first=False):
    """Returns the cursor's first value, or the SQLSTATE of an error."""
    declare, fetch = f"DECLARE held CURSOR WITH HOLD FOR {query}", "FETCH ALL held"
    statements = [change, declare, fetch] if IS_CONTROL else [declare, fetch, change] if is_fetched_first else [declare, change, fetch]
    with cluster.connect("shop") as connection:
        connection.execute("SET search_path = a; SET app.audit = 'off'; BEGIN")
        try:
            results = {statement: connection.execute(statement) for statement in statements}
            connection.execute("COMMIT")
        except psycopg.Error as error:
            return error.sqlstate
        return results[fetch].fetchone()[0]


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection, violations = cluster.connect("shop"), []
        connection.execute(SCHEMA)
        if (value := fetch_value(cluster, "SELECT public.get_tenant()", "SET search_path = b")) not in ("b", "0A000"):
            violations.append(f"FETCH after SET search_path = b returned {value!r}")
        if (value := fetch_value(cluster, "SELECT public.get_tenant()", "SET ROLE visitor")) not in ("42P01", "42501", "0A000"):
            violations.append(f"FETCH after SET ROLE to a role without privileges returned {value!r}")
        value = fetch_value(cluster, "SELECT public.record_read(id) FROM public.item", "SET app.audit = 'on'", is_fetched_first=True)
        if value != "0A000" and (row_count := connection.execute("TABLE audit").rowcount) < 2:
            violations.append(f"COMMIT stored {row_count} rows, expected 2")
        return "; ".join(violations)


run_case(check)
