"""CREATE TABLE of an unrelated table waits, and gets 55P03, while a routine that has committed and then caught a division by zero is running.

PostgreSQL 17 completes both statements without a wait.
Promise: docs/writes.md allows 40001 for the routine, but no wait of unrelated DDL.
Cause: Runner.RollBackTo locks the whole catalog after a caught error outside class 23, although that of class 22 shows no missing object.
With CONTROL=1, the routine catches a NOT NULL violation.
"""
from background_statement import BackgroundStatement, execute_statement
from cluster import IS_CONTROL, Cluster, run_case, wait_until

ROUTINE = f"""DO $$ DECLARE zero int := 0; BEGIN
    INSERT INTO item VALUES (1); COMMIT;
    BEGIN INSERT INTO item VALUES ({'NULL' if IS_CONTROL else '1 / zero'}); EXCEPTION WHEN OTHERS THEN NULL; END;
    PERFORM pg_sleep(4);
END $$"""


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        app, migrator = cluster.connect("shop"), cluster.connect("shop")
        app.execute("CREATE TABLE item (id int NOT NULL)")
        routine = BackgroundStatement(app, ROUTINE)
        wait_until(lambda: migrator.execute("TABLE item").rowcount, description="the first commit")
        migrator.execute("SELECT pg_sleep(0.5); SET lock_timeout = '1s'")
        outcomes, expected = (execute_statement(migrator, "CREATE TABLE tag (id int)"), routine.wait_for_outcome(30)), ("CREATE TABLE", "DO")
        return None if outcomes == expected else f"expected {expected}, got {outcomes}"


run_case(check)
