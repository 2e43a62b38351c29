"""DISTINCT ON without ORDER BY calls a writing function for discarded rows if a join or a view fixes its key.

PostgreSQL 17 and b8828e1 call it once. The control fixes the key in the query's own WHERE clause.
"""
from cluster import IS_CONTROL, Cluster, run_case

SETUP = """
    CREATE TABLE customer (id int PRIMARY KEY);
    CREATE TABLE purchase (id int PRIMARY KEY, customer_id int);
    CREATE TABLE reminder (customer_id int);
    CREATE VIEW own_purchase AS SELECT * FROM purchase WHERE customer_id = 1;
    CREATE FUNCTION add_reminder(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO reminder VALUES (id) RETURNING 1';
    INSERT INTO customer VALUES (1), (2);
    INSERT INTO purchase SELECT i, i % 2 + 1 FROM generate_series(1, 100) i"""
PREFIX = "SELECT DISTINCT ON (p.customer_id) add_reminder(p.customer_id)"
STATEMENTS = [f"{PREFIX} FROM purchase p WHERE p.customer_id = 1"] if IS_CONTROL else [
    f"{PREFIX} FROM purchase p JOIN customer c ON c.id = p.customer_id WHERE c.id = 1",
    f"{PREFIX} FROM own_purchase p",
    f"{PREFIX}, generate_series(1, 2) FROM purchase p WHERE p.customer_id = 1"]


def count_calls(connection) -> list[int]:
    connection.execute(SETUP)
    call_counts = []
    for statement in STATEMENTS:
        connection.execute(statement)
        call_counts.append(connection.execute("DELETE FROM reminder").rowcount)
    return call_counts


def check() -> str | None:
    with Cluster() as cluster:
        cluster.create_database("shop")
        if (call_counts := count_calls(cluster.connect("shop"))) != [1] * len(STATEMENTS):
            return f"expected one reminder for each statement, got {call_counts}"


run_case(check)
