"""Promise: a replay is invisible, and keeps the sequence values that the client has seen.

A block inserts a row. Under a savepoint, a routine sends the row's ID in a notice and then fails. The block commits after a deadlock.
There is no fault. With CONTROL=1 the routine does not fail.
"""

import time

from background_statement import BackgroundStatement, execute_statement
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 100), (2, 100);
CREATE TABLE transfer (id bigserial PRIMARY KEY, amount int);
CREATE PROCEDURE validate_transfer(transfer_id bigint, max_amount int) LANGUAGE plpgsql AS $$ BEGIN
    RAISE NOTICE '%', transfer_id;
    IF (SELECT amount FROM transfer WHERE id = transfer_id) > max_amount THEN RAISE 'amount exceeds max_amount'; END IF;
END $$"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        survivor, victim = cluster.connect("shop", 0), cluster.connect("shop", 1)
        survivor.execute(SCHEMA)
        shown_ids = []
        victim.add_notice_handler(lambda notice: shown_ids.append(int(notice.message_primary)))
        survivor.execute("BEGIN")
        survivor.execute("UPDATE account SET balance = balance - 10 WHERE id = 1 RETURNING balance")
        victim.execute("BEGIN")
        victim.execute("UPDATE account SET balance = balance - 30 WHERE id = 2")
        victim.execute("INSERT INTO transfer (amount) VALUES (30)")
        victim.execute("SAVEPOINT validation")
        if execute_statement(victim, f"CALL validate_transfer(lastval(), {100 if IS_CONTROL else 10})") == "P0001":
            victim.execute("ROLLBACK TO validation")
        survivor.execute("SELECT nextval('transfer_id_seq')")
        credit = BackgroundStatement(survivor, "UPDATE account SET balance = balance + 10 WHERE id = 2; COMMIT")
        time.sleep(0.3)
        outcome = execute_statement(victim, "UPDATE account SET balance = balance + 30 WHERE id = 1; COMMIT")
        print(f"survivor: {credit.wait_for_outcome(30)}, victim: {outcome}")
        stored_ids = [row[0] for row in survivor.execute("SELECT id FROM transfer")]
        if outcome == "UPDATE 1" and stored_ids != shown_ids:
            return f"the client has seen the IDs {shown_ids}, and the block has committed {stored_ids}"


run_case(check)
