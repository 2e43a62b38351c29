"""Promise: a replay renews only the sequence values that the client has not seen.

A block inserts a row. After a savepoint, an error shows its ID in the hint. The block rolls back to the savepoint, is replayed after a deadlock, and
commits the row with another ID. With CONTROL=1 the ID is in the error's detail.
"""

import psycopg
from background_statement import BackgroundStatement, execute_statement
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE account (id int PRIMARY KEY, balance int);
INSERT INTO account VALUES (1, 100), (2, 100);
CREATE TABLE transfer (id serial PRIMARY KEY, amount int)"""
ERROR_FIELD = "DETAIL" if IS_CONTROL else "HINT"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        payer, depositor, shown_id = cluster.connect("shop", 0), cluster.connect("shop", 1), None
        payer.execute(SCHEMA)
        for statement in ("BEGIN", "UPDATE account SET balance = balance - 10 WHERE id = 1", "INSERT INTO transfer (amount) VALUES (10)", "SAVEPOINT report"):
            payer.execute(statement)
        try:
            payer.execute(f"DO $$ BEGIN RAISE 'approval required' USING {ERROR_FIELD} = lastval()::text; END $$")
        except psycopg.errors.RaiseException as error:
            shown_id = int(error.diag.message_hint or error.diag.message_detail)
        payer.execute("ROLLBACK TO report")
        depositor.execute("INSERT INTO transfer (amount) VALUES (50)")
        # The cursor prevents a replay of depositor, so payer is the victim.
        for statement in ("BEGIN", "DECLARE numbers CURSOR FOR SELECT 1", "FETCH numbers", "UPDATE account SET balance = balance - 50 WHERE id = 2"):
            depositor.execute(statement)
        deposit = BackgroundStatement(depositor, "UPDATE account SET balance = balance + 50 WHERE id = 1; COMMIT")
        deposit.wait_for_outcome(0.5)
        execute_statement(payer, "UPDATE account SET balance = balance + 10 WHERE id = 2")
        execute_statement(payer, "COMMIT")
        stored_row = payer.execute("SELECT id FROM transfer WHERE amount = 10").fetchone()
        if stored_row not in (None, (shown_id,)):
            return f"expected the ID {shown_id} that the client has seen, got {stored_row[0]}"


run_case(check)
