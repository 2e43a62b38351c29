"""A deduplication by the text of ctid keeps the first inserted row, as PostgreSQL does, or gives 0A000.

Promise: docs/sql.md: ordering by ctid gives 0A000.
CONTROL=1 inserts in key order.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

DEDUPLICATION = "DELETE FROM member WHERE ctid::text NOT IN (SELECT min(address) FROM (SELECT ctid::text AS address, email FROM member) listed GROUP BY email)"


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection, row_ids = cluster.connect("shop"), (1, 2) if IS_CONTROL else (2, 1)
        connection.execute("CREATE TABLE member (id int PRIMARY KEY, email text)")
        connection.execute("INSERT INTO member VALUES (%s, 'a'), (%s, 'a')", row_ids)
        try:
            connection.execute(DEDUPLICATION)
        except psycopg.errors.FeatureNotSupported:
            return None
        if (rows := connection.execute("SELECT id FROM member").fetchall()) != [row_ids[:1]]:
            return f"the deduplication kept {rows}, expected {[row_ids[:1]]}"


run_case(check)
