"""A RANGE window frame over a time column counts the days and months of its offset, which PostgreSQL ignores.

Over the times 01:00, 02:00, 12:00 and 23:00, count(*) OVER (ORDER BY opens_at RANGE '1 day 1 hour' PRECEDING) gives 1, 2, 1, 1 on PostgreSQL 17,
whose in_range_time_interval uses only the time field, as time - interval does. baltradb gives 1, 2, 3, 4. The sign is tested likewise:
'1 day -1 hour' must give 22013 and is accepted, and '-1 day 1 hour' must be accepted and gives 22013.

Promise: docs/queries.md lists only infinite RANGE offsets as a difference.
Cause: internal/sql/binder/window.go, Binder.bindRangeBoundary converts the key to interval and adds the whole offset, and checkRangeOffset
in internal/sql/exec/window_frame.go compares the whole offset with zero.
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
