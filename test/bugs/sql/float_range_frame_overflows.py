"""A RANGE frame over double precision gives 22003 if a row's value plus the offset overflows. PostgreSQL 17 returns the rows.

Promise: docs/types.md says that values and SQLSTATEs follow PostgreSQL 17, and docs/queries.md excepts only infinite offsets.
Cause: internal/sql/exec/window_frame.go, newFrame evaluates FrameBound.Boundary as an ordinary addition, which checks for overflow.
CONTROL=1 uses an offset of 1.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

QUERY = f"""
SELECT count(*) OVER (ORDER BY score RANGE BETWEEN CURRENT ROW AND {"1" if IS_CONTROL else "1e308"} FOLLOWING)
FROM (VALUES (1e308::float8)) AS result (score)
"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            try:
                row_count = connection.execute(QUERY).fetchone()[0]
            except psycopg.errors.NumericValueOutOfRange:
                return "expected a frame of one row, got 22003"
    return None if row_count == 1 else f"expected a frame of one row, got {row_count}"


run_case(check)
