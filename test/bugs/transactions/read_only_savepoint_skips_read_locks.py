"""A block locks what it reads in a savepoint with SET TRANSACTION READ ONLY (docs/sql.md: Transactions).

The block reads a row in that savepoint and releases it, which makes the block writable again. Another session updates the row.
The block's first write, 30 ms after its read, must succeed. CONTROL=1 leaves out SET TRANSACTION READ ONLY.
"""
from background_statement import BackgroundStatement, execute_statement
from cluster import Cluster, IS_CONTROL, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        client, other = cluster.connect("shop", 0), cluster.connect("shop", 1)
        other.execute("CREATE TABLE member (id int PRIMARY KEY, visit_count int); CREATE TABLE post (body text); INSERT INTO member VALUES (1, 0)")
        client.execute("BEGIN")
        client.execute("SAVEPOINT report")
        if not IS_CONTROL:
            client.execute("SET TRANSACTION READ ONLY")
        client.execute("SELECT visit_count FROM member WHERE id = 1")
        client.execute("RELEASE report")
        BackgroundStatement(other, "UPDATE member SET visit_count = visit_count + 1 WHERE id = 1").wait_for_outcome(0.03)
        outcomes = [execute_statement(client, statement) for statement in ("INSERT INTO post VALUES ('x')", "COMMIT")]
        if outcomes != ["INSERT 0 1", "COMMIT"]:
            return f"expected the INSERT and the COMMIT to succeed, got {outcomes}"


run_case(check)
