"""Promise: a conflict is a wait, and a block that has never idled gets no 40001.

The only statement of a block calls a function that reads a row, works for 400 ms, and updates the row. Another connection
updates that row about 20 times a second. With CONTROL=1, the same call runs in autocommit mode.
"""
import threading
import time

from background_statement import BackgroundStatement, execute_statement
from cluster import Cluster, IS_CONTROL, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("bank")
        caller, writer = cluster.connect("bank", 0), cluster.connect("bank", 1)
        caller.execute("""
            CREATE TABLE account (id int PRIMARY KEY, balance int);
            INSERT INTO account VALUES (1, 100);
            CREATE FUNCTION withdraw() RETURNS void LANGUAGE plpgsql AS $$
            BEGIN
              IF (SELECT balance FROM account WHERE id = 1) > 0 THEN
                PERFORM pg_sleep(0.4);
                UPDATE account SET balance = balance - 1 WHERE id = 1;
              END IF;
            END $$""")
        is_stopped = threading.Event()

        def run_deposits():
            while not is_stopped.wait(0.05):
                execute_statement(writer, "UPDATE account SET balance = balance + 1 WHERE id = 1")

        threading.Thread(target=run_deposits, daemon=True).start()
        time.sleep(0.2)
        if not IS_CONTROL:
            caller.execute("BEGIN")
        call = BackgroundStatement(caller, "SELECT withdraw()")
        outcome = call.wait_for_outcome(50)
        is_stopped.set()
        if outcome != "SELECT 1":
            return f"expected SELECT 1, got {outcome} after {call.duration or 50:.1f} s"


run_case(check)
