"""A RANGE window frame over a time column ignores the days and months of its offset, also in the test of its sign.

Promise: docs/queries.md lists only infinite RANGE offsets as a difference.
CONTROL=1 uses offsets without days.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE slot (opens_at time PRIMARY KEY);
INSERT INTO slot VALUES ('01:00'), ('02:00'), ('12:00'), ('23:00');
"""
# Each entry has an offset, and the counts or the SQLSTATE on PostgreSQL 17.
CASES = [("1 day", [1, 1, 1, 1]), ("1 day 1 hour", [1, 2, 1, 1]), ("1 day -1 hour", "22013"), ("-1 day 1 hour", [1, 2, 1, 1])]
CONTROL_CASES = [("0", [1, 1, 1, 1]), ("1 hour", [1, 2, 1, 1]), ("-1 hour", "22013")]


def check():
    violations = []
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            for offset, expected in CONTROL_CASES if IS_CONTROL else CASES:
                try:
                    query = f"SELECT count(*) OVER (ORDER BY opens_at RANGE '{offset}' PRECEDING) FROM slot ORDER BY opens_at"
                    actual = [row_count for row_count, in connection.execute(query)]
                except psycopg.errors.DataError as error:
                    actual = error.sqlstate
                except psycopg.errors.FeatureNotSupported:
                    continue
                if actual != expected:
                    violations.append(f"offset '{offset}': expected {expected}, got {actual}")
    return "; ".join(violations) or None


run_case(check)
