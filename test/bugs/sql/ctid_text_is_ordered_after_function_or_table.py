"""A deduplication by the text of ctid deletes the row that PostgreSQL keeps, once the text has been stored in a table.

Promise: docs/queries.md: ordering a tid gives 0A000; other queries have the results of PostgreSQL 17.
Cause: ctid follows the primary key, and containsRowAddress does not follow stored columns.
CONTROL=1 inserts in key order.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

DELETE = "DELETE FROM member WHERE ctid::text NOT IN "
DEDUPLICATIONS = {
    "function": DELETE + "(SELECT min(lower(ctid::text)) FROM member GROUP BY email)",
    "table": "CREATE TABLE listed AS SELECT ctid::text AS address, email FROM member;" + DELETE + "(SELECT min(address) FROM listed GROUP BY email)",
    "VALUES": DELETE + "(SELECT min(address) FROM member, LATERAL (VALUES (ctid::text)) entry (address) GROUP BY email)",
}


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection, row_ids, violations = cluster.connect("shop"), (1, 2) if IS_CONTROL else (2, 1), []
        for name, deduplication in DEDUPLICATIONS.items():
            connection.execute("DROP TABLE IF EXISTS member; CREATE TABLE member (id int PRIMARY KEY, email text)")
            connection.execute("INSERT INTO member VALUES (%s, 'a'), (%s, 'a')", row_ids)
            try:
                connection.execute(deduplication)
            except psycopg.errors.FeatureNotSupported:
                continue
            if (rows := connection.execute("SELECT id FROM member").fetchall()) != [row_ids[:1]]:
                violations.append(f"{name} kept {rows}, expected {[row_ids[:1]]}")
        return "; ".join(violations)


run_case(check)
