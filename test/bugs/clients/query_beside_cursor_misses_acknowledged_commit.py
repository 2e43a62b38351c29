"""A query beside an open cursor sees every commit that was acknowledged before it began, and its block can then write (docs/guarantees.md).

The control closes its cursor first.
"""
import psycopg
from cluster import Cluster, IS_CONTROL, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        job, writer = cluster.connect("shop"), cluster.connect("shop")
        writer.execute("""CREATE TABLE invoice (id int PRIMARY KEY); INSERT INTO invoice VALUES (1), (2);
            CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 0)""")
        job.execute("BEGIN")
        job.execute("DECLARE invoices CURSOR FOR SELECT id FROM invoice")
        job.execute("FETCH 1 FROM invoices")
        if IS_CONTROL:
            job.execute("CLOSE invoices")
        writer.execute("UPDATE account SET balance = 100 WHERE id = 1")
        balance = job.execute("SELECT balance FROM account WHERE id = 1").fetchone()[0]
        violations = [] if balance == 100 else [f"expected the acknowledged balance 100, got {balance}"]
        try:
            job.execute("UPDATE account SET balance = balance - 10 WHERE id = 1")
            job.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            violations.append("the block's UPDATE got 40001")
        return "; ".join(violations) or None


run_case(check)
