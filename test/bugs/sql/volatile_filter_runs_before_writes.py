"""A VOLATILE function in the WHERE clause of UPDATE or DELETE sees the statement's changes of all earlier rows (docs/writes.md).

Each statement scans one table, so neither PostgreSQL's plan nor the order of rows affects the counts.
CONTROL=1 runs each statement once for each row, by primary key.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE revision (id int PRIMARY KEY, document_id int);
INSERT INTO revision VALUES (1, 1), (2, 1), (3, 1), (4, 2), (5, 2), (6, 3);
CREATE FUNCTION count_revisions(target_id int) RETURNS bigint LANGUAGE plpgsql AS
    $$ BEGIN RETURN (SELECT count(*) FROM revision WHERE document_id = target_id); END $$;
CREATE TABLE booking (id int PRIMARY KEY, event_id int, status text);
INSERT INTO booking SELECT id, 1, 'waiting' FROM generate_series(1, 6) id;
CREATE FUNCTION count_free_seats(target_id int) RETURNS bigint LANGUAGE sql AS
    $$ SELECT 2 - count(*) FROM booking WHERE event_id = target_id AND status = 'confirmed' $$;
"""
# Each entry has a write, a query, and the query's result after that write on PostgreSQL 17.
CASES = [
    ("DELETE FROM revision WHERE count_revisions(document_id) > 1", "SELECT array_agg(document_id ORDER BY document_id) FROM revision", [1, 2, 3]),
    ("UPDATE booking SET status = 'confirmed' WHERE status = 'waiting' AND count_free_seats(event_id) > 0",
     "SELECT count(*) FROM booking WHERE status = 'confirmed'", 2)]


def check():
    violations = []
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            for write, query, expected in CASES:
                try:
                    for statement in [f"{write} AND id = {row_id}" for row_id in range(1, 7)] if IS_CONTROL else [write]:
                        connection.execute(statement)
                except psycopg.errors.FeatureNotSupported:
                    continue
                if (actual := connection.execute(query).fetchone()[0]) != expected:
                    violations.append(f"after {write[:20]}...: expected {expected}, got {actual} from {query}")
    return "; ".join(violations) or None


run_case(check)
