"""A filter above EXCEPT neither returns a row that EXCEPT removes nor fails on it (docs/queries.md).

CONTROL=1 adds OFFSET 0 to the subquery, which keeps the filter above it.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE EXTENSION citext;
CREATE TABLE subscriber (email citext PRIMARY KEY, period interval, size int);
CREATE TABLE opt_out (email citext PRIMARY KEY, period interval, size int);
INSERT INTO subscriber VALUES ('Ann@example.com', '1 mon', 0), ('Bob@example.com', '2 mons', 5);
INSERT INTO opt_out VALUES ('ann@example.com', '30 days', 0);
"""
# Each entry has a column, a filter, and the only row that PostgreSQL 17 returns.
CASES = [("email", "email::text ~ '^[A-Z]'", "Bob@example.com"), ("period", "extract(month FROM period) > 0", "2 mons"), ("size", "100 / size > 1", "5")]


def check():
    violations = []
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            for column, condition, expected_value in CASES:
                query = (f"SELECT {column}::text FROM (SELECT {column} FROM subscriber EXCEPT SELECT {column} FROM opt_out"
                         f"{' OFFSET 0' if IS_CONTROL else ''}) s WHERE {condition}")
                try:
                    actual = sorted(value for value, in connection.execute(query))
                except psycopg.errors.DivisionByZero as error:
                    actual = error.sqlstate
                if actual != [expected_value]:
                    violations.append(f"WHERE {condition}: expected {[expected_value]}, got {actual}")
    return "; ".join(violations) or None


run_case(check)
