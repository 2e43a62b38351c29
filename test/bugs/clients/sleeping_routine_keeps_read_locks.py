"""A procedure that commits, finds no pending job and sleeps blocks every insert of a job for the whole sleep, although its transaction has only read.

In PostgreSQL 17 the insert does not wait.
Promise: docs/transactions.md says that a holder that has only read loses its locks after 5 s if a statement runs without a request.
Cause: EndRoutineTransaction sets Statement.Writes, so the lock table sets Owner.hasWrites at the first read, and Table.override never ends that holder.
CONTROL=1 reads and sleeps in a transaction block.
"""
from background_statement import BackgroundStatement, execute_statement
from cluster import IS_CONTROL, Cluster, run_case, wait_until

SCHEMA = """CREATE TABLE job (id int PRIMARY KEY, is_done bool);
CREATE PROCEDURE poll_jobs() LANGUAGE plpgsql AS $$ BEGIN
    {}
    IF NOT EXISTS (SELECT FROM job WHERE NOT is_done) THEN PERFORM pg_sleep(60); END IF;
END $$""".format("" if IS_CONTROL else "UPDATE job SET is_done = true WHERE NOT is_done; COMMIT;")


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        worker, app = cluster.connect("shop"), cluster.connect("shop")
        app.execute(SCHEMA)
        if IS_CONTROL:
            worker.execute("BEGIN")
        call = BackgroundStatement(worker, "CALL poll_jobs()")
        wait_until(lambda: app.execute("SELECT FROM pg_stat_activity WHERE query LIKE 'CALL%' AND query_start < now() - interval '1 s'").rowcount)
        app.execute("SET statement_timeout = '20s'")
        outcome = execute_statement(app, "INSERT INTO job VALUES (1, false)")
        worker.cancel()
        call.wait_for_outcome(10)
        return None if outcome == "INSERT 0 1" else f"expected the insert to wait for at most 5 s, got {outcome} under a statement_timeout of 20 s"


run_case(check)
