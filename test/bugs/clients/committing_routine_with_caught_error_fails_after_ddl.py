"""A procedure that commits, catches an insert's NOT NULL violation and then only sleeps, gets 40001 if another session creates a table meanwhile.

PostgreSQL 17 completes the call.

Promise: README.md lists 40001 after a routine's COMMIT only for its own DDL, a replaced function and a read-only transaction.
Cause: a caught error makes the transaction depend on the whole catalog, which it does not lock. LockRoutineTables has sent a request for the
insert, so the transaction is verified at its end.
CONTROL=1 runs no DDL.
"""
from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case, wait_until

SCHEMA = """CREATE TABLE item (id int NOT NULL);
CREATE PROCEDURE import_items() LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO item VALUES (1);
    COMMIT;
    BEGIN
        INSERT INTO item VALUES (NULL);
    EXCEPTION WHEN not_null_violation THEN NULL;
    END;
    PERFORM pg_sleep(3);
END $$"""


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop", budget={})
        app, other = cluster.connect("shop"), cluster.connect("shop")
        app.execute(SCHEMA)
        call = BackgroundStatement(app, "CALL import_items()")
        wait_until(lambda: other.execute("TABLE item").rowcount, description="the first commit")
        other.execute("SELECT pg_sleep(1)")
        if not IS_CONTROL:
            other.execute("CREATE TABLE tag (id int)")
        if (outcome := call.wait_for_outcome(30)) != "CALL":
            return f"expected CALL, got {outcome}"


run_case(check)
