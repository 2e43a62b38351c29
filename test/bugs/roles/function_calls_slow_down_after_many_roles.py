"""A routine's function calls take several times as long once its transaction has read 40 tables under each of 500 roles.

Promise: docs/roles.md says that roles behave as in PostgreSQL 17, where earlier role changes do not add to a call's cost.
Cause: catalogReads.RecordAccess scans a slice of all pairs of a role and an object for each call and each query, in every transaction.
With CONTROL=1, all tables are read under one role.
"""
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """DO $$ BEGIN
    FOR i IN 1..500 LOOP EXECUTE format('CREATE ROLE tenant_%s; GRANT tenant_%1$s TO CURRENT_USER', i); END LOOP;
    FOR i IN 1..40 LOOP EXECUTE format('CREATE TABLE item_%s (id int); GRANT SELECT ON item_%1$s TO PUBLIC', i); END LOOP;
END $$;
CREATE FUNCTION copy_value(item int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN item; END';
CREATE FUNCTION measure_calls(role_count int) RETURNS interval LANGUAGE plpgsql AS $$
DECLARE query text := (SELECT string_agg('TABLE item_' || i, ' UNION ALL ') FROM generate_series(1, 40) i); started_at timestamptz; result int;
BEGIN
    FOR i IN 1..role_count LOOP EXECUTE 'SET LOCAL ROLE tenant_' || i; EXECUTE query; END LOOP;
    started_at := clock_timestamp();
    FOR i IN 1..200000 LOOP result := copy_value(i); END LOOP;
    RETURN clock_timestamp() - started_at;
END $$"""


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        baseline, actual = (connection.execute("SELECT measure_calls(%s)", (count,)).fetchone()[0] for count in (1, 1 if IS_CONTROL else 500))
        return None if actual < 4 * baseline else f"expected about {baseline}, got {actual}"


run_case(check)
