"""After a statement_timeout under a savepoint, ROLLBACK TO lets the block continue, whatever other clients do meanwhile.

The history is that of commit_after_interrupted_replay_gets_40001, with a query in place of the COMMIT. With CONTROL=1, the price stays.
"""
from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """CREATE TABLE setting (delay int); INSERT INTO setting VALUES (0); CREATE TABLE item (price int); INSERT INTO item VALUES (1);
CREATE TABLE orders (price int)"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        app, other = cluster.connect("shop"), cluster.connect("shop", 1)
        other.execute(SCHEMA)
        for statement in ("BEGIN", "SELECT pg_sleep(delay) FROM setting", "SELECT price FROM item"):
            app.execute(statement)
        other.execute("UPDATE setting SET delay = 600")
        app.execute("SAVEPOINT attempt; SET LOCAL statement_timeout = '2s'")
        if (outcome := execute_statement(app, "INSERT INTO orders VALUES (1)")) not in ("57014", "INSERT 0 1"):
            return f"expected 57014 or INSERT 0 1, got {outcome}"
        app.execute("ROLLBACK TO attempt")
        other.execute("UPDATE setting SET delay = 0")
        if not IS_CONTROL:
            other.execute("UPDATE item SET price = 2")
        if (outcome := execute_statement(app, "SELECT 1")) != "SELECT 1":
            return f"expected SELECT 1, got {outcome}"


run_case(check)
