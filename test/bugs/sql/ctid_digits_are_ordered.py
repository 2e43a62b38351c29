"""A deduplication by a number that one statement computes from ctid keeps PostgreSQL's rows, or gives 0A000.

Promise: docs/queries.md: ordering a tid gives 0A000. CONTROL=1 inserts no duplicates.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

DEDUPLICATION = r"""DELETE FROM member WHERE id IN (SELECT id FROM (SELECT id, row_number() OVER (
    PARTITION BY email ORDER BY regexp_replace(ctid::text, '\D', '', 'g')::numeric) AS position FROM member) numbered WHERE position > 1)"""


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE member (id int PRIMARY KEY, email int)")
        # The digits of a hash decide, so there are several groups.
        group_size = 1 if IS_CONTROL else 2
        connection.execute("INSERT INTO member SELECT id, id / %s FROM generate_series(0, 39) id", [group_size])
        try:
            connection.execute(DEDUPLICATION)
        except psycopg.errors.FeatureNotSupported:
            return None
        row_count = connection.execute("SELECT count(*) FROM member WHERE id %% %s = 1", [group_size]).fetchone()[0]
        return f"{row_count} of 20 groups kept their second row" if row_count else None


run_case(check)
