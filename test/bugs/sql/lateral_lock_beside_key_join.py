"""A lateral FOR UPDATE input that is not the one joined by key must give PostgreSQL's result or 0A000."""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case


def check() -> str | None:
    # PostgreSQL skips a row whose predecessor the statement has updated. A successor is never updated yet.
    offset, expected_ids = (1, [1, 2, 3, 4, 5]) if IS_CONTROL else (-1, [2, 4, 6])
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 6), 0")
            try:
                rows = connection.execute(
                    f"UPDATE t SET n = 1 FROM t o, LATERAL (SELECT id FROM t WHERE id = o.id + {offset} FOR UPDATE) s WHERE t.id = o.id RETURNING t.id").fetchall()
            except psycopg.errors.FeatureNotSupported:
                return None
            actual_ids = sorted(row[0] for row in rows)
            return None if actual_ids == expected_ids else f"expected {expected_ids} or 0A000, got {actual_ids}"


run_case(check)
