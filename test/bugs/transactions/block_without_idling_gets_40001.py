"""Promise: a statement gets 40001 only if its block idled after reading.

40 blocks that only read start with one statement. The next block starts with it too, and writes 30 ms later. Another
connection updates the row that it has read in between. With CONTROL=1, the 40 blocks are left out.
"""
from background_statement import BackgroundStatement, execute_statement
from cluster import Cluster, IS_CONTROL, run_case

FIRST_STATEMENT = "SELECT visit_count FROM member WHERE id = 1"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        client, other = cluster.connect("shop", 0), cluster.connect("shop", 1)
        other.execute("CREATE TABLE member (id int PRIMARY KEY, visit_count int); CREATE TABLE post (body text); INSERT INTO member VALUES (1, 0)")
        for _ in range(0 if IS_CONTROL else 40):
            for statement in ("BEGIN", FIRST_STATEMENT, "COMMIT"):
                client.execute(statement)
        client.execute("BEGIN")
        client.execute(FIRST_STATEMENT)
        BackgroundStatement(other, "UPDATE member SET visit_count = visit_count + 1 WHERE id = 1").wait_for_outcome(0.03)
        outcomes = [execute_statement(client, statement) for statement in ("INSERT INTO post VALUES ('x')", "COMMIT")]
        if outcomes != ["INSERT 0 1", "COMMIT"]:
            return f"expected the INSERT and the COMMIT to succeed, got {outcomes}"


run_case(check)
