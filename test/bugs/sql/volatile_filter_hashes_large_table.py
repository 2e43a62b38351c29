"""A join of 20 accounts with a large table fits the query memory if the accounts have a volatile condition (docs/queries.md).

The plan must buffer the accounts, as that of PostgreSQL 17 does.

CONTROL=1 uses now() and a STABLE function.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE TABLE account (id int PRIMARY KEY, expires_at timestamptz);
INSERT INTO account SELECT id, now() + interval '1 day' FROM generate_series(1, 20) id;
CREATE TABLE event (id int PRIMARY KEY, account_id int, payload text);
CREATE FUNCTION is_active(id int) RETURNS boolean LANGUAGE plpgsql {"STABLE" if IS_CONTROL else ""} AS 'BEGIN RETURN id > 0; END';
"""
CLOCK = "now()" if IS_CONTROL else "clock_timestamp()"
VARIANTS = [("JOIN", f"a.expires_at > {CLOCK}"), ("JOIN", "is_active(a.id)"), ("LEFT JOIN", "is_active(a.id)")]


def check():
    violations = []
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            for start in range(0, 150_000, 25_000):
                connection.execute(f"INSERT INTO event SELECT id, id % 10000, repeat(md5(id::text), 30) FROM generate_series({start + 1}, {start + 25_000}) id")
            connection.execute("ANALYZE")
            for join, condition in VARIANTS:
                try:
                    connection.execute(f"SELECT e.id, e.payload FROM account a {join} event e ON e.account_id = a.id WHERE {condition}")
                except psycopg.errors.OutOfMemory:
                    violations.append(f"{join} with {condition} got 53200, expected 300 rows")
    return "; ".join(violations) or None


run_case(check)
