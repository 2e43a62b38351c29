"""A block whose read deadlocks with LOCK TABLE can still write (docs/sql.md: Transactions).

One block locks the table `archive`, and then updates a row that a second block has read. The second then reads `archive`, and inserts into a third table.
Both must commit, as in PostgreSQL. CONTROL=1 leaves out LOCK TABLE.
"""
import time

from background_statement import BackgroundStatement, execute_statement
from cluster import Cluster, IS_CONTROL, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        reader, writer = cluster.connect("shop", 0), cluster.connect("shop", 1)
        writer.execute("""CREATE TABLE member (id int PRIMARY KEY, visit_count int); INSERT INTO member VALUES (1, 0);
            CREATE TABLE archive (id int PRIMARY KEY); CREATE TABLE post (body text)""")
        reader.execute("SELECT * FROM member, archive, post")
        writer.execute("BEGIN")
        writer.execute("SELECT * FROM archive" if IS_CONTROL else "LOCK TABLE archive")
        time.sleep(0.3)
        reader.execute("BEGIN")
        reader.execute("SELECT visit_count FROM member WHERE id = 1")
        update = BackgroundStatement(writer, "UPDATE member SET visit_count = visit_count + 1 WHERE id = 1; COMMIT")
        update.wait_for_outcome(0.03)
        outcomes = [execute_statement(reader, statement) for statement in ("SELECT * FROM archive", "INSERT INTO post VALUES ('x')", "COMMIT")]
        assert update.wait_for_outcome(10) == "UPDATE 1"
        if outcomes != ["SELECT 0", "INSERT 0 1", "COMMIT"]:
            return f"expected the SELECT, the INSERT and the COMMIT to succeed, got {outcomes}"


run_case(check)
