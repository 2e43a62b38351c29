"""After an error and ROLLBACK TO, a block's next statement waits for uncommitted DDL on a table that the block never names.

A constraint violation is exempt. A refused LOCK NOWAIT is not, so the block then waits for the holder that it has avoided.
PostgreSQL 17 runs the statement at once. 063643c6 waits too.
Promise: docs/transactions.md says that only what the undone statements have read keeps a lock.
Suspected cause: the error registers the whole catalog as read, and the next request awaits the shared lock on it.
CONTROL=1 has no error in the savepoint.
"""
from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        app, migrator = cluster.connect("shop"), cluster.connect("shop")
        app.execute("CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE failure (id int); SET lock_timeout = '2s'")
        migrator.execute("BEGIN; ALTER TABLE item ADD note text")
        app.execute("BEGIN; SAVEPOINT attempt")
        assert execute_statement(app, "SELECT 1" if IS_CONTROL else "SELECT 1 / 0") == ("SELECT 1" if IS_CONTROL else "22012")
        app.execute("ROLLBACK TO attempt")
        outcome = execute_statement(app, "INSERT INTO failure VALUES (1)")
        return None if outcome == "INSERT 0 1" else f"expected INSERT 0 1, got {outcome}"


run_case(check)
