"""Promise: a deadlock victim whose client has seen an outdated sequence value or clock reading gets 40P01, and stores nothing.

Two tables store clock_timestamp(). The client sees only the ID of a row that depends on no data, and no clock reading. There is no fault.
With CONTROL=1 the inserted row stores now().
"""

import time

from background_statement import BackgroundStatement, execute_statement
from cluster import IS_CONTROL, Cluster, run_case
from deadlock_outcome import verify_single_commit

SCHEMA = """
CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 100), (2, 100);
CREATE TABLE transfer (id bigserial PRIMARY KEY, amount int);
ALTER TABLE account ADD updated_at timestamptz; ALTER TABLE transfer ADD created_at timestamptz"""
TIME_FUNCTION = "now" if IS_CONTROL else "clock_timestamp"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        survivor, victim = cluster.connect("shop", 0), cluster.connect("shop", 1)
        survivor.execute(SCHEMA)
        survivor.execute("BEGIN")
        survivor.execute("UPDATE account SET balance = balance - 10 WHERE id = 1 RETURNING balance")
        victim.execute("BEGIN")
        victim.execute("UPDATE account SET balance = balance - 30 WHERE id = 2")
        victim.execute("UPDATE account SET updated_at = clock_timestamp() WHERE id = 2")
        victim.execute(f"INSERT INTO transfer (amount, created_at) VALUES (30, {TIME_FUNCTION}()) RETURNING id")
        survivor.execute("SELECT nextval('transfer_id_seq')")
        credit = BackgroundStatement(survivor, "UPDATE account SET balance = balance + 10 WHERE id = 2; COMMIT")
        time.sleep(0.3)
        outcome = execute_statement(victim, "UPDATE account SET balance = balance + 30 WHERE id = 1; COMMIT")
        return verify_single_commit(cluster.connect("shop"), [credit.wait_for_outcome(30), outcome], [[90, 110], [130, 70]])


run_case(check)
