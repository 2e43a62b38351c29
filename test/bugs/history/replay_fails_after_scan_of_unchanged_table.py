"""Promise: a deadlock victim whose client has seen an outdated sequence value or clock reading gets 40P01, and stores nothing.

An INSERT with RETURNING id scans its table, which no other transaction writes. There is no fault. With CONTROL=1 the table has 20 rows.
"""

import time

from background_statement import BackgroundStatement, execute_statement
from cluster import IS_CONTROL, Cluster, run_case
from deadlock_outcome import verify_single_commit

SCHEMA = """
CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 100), (2, 100);
CREATE TABLE transfer (id bigserial PRIMARY KEY, amount int)"""
ROW_COUNT = 20 if IS_CONTROL else 5000


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        survivor, victim = cluster.connect("shop", 0), cluster.connect("shop", 1)
        survivor.execute(SCHEMA)
        survivor.execute(f"INSERT INTO transfer (amount) SELECT generate_series(1, {ROW_COUNT})")
        survivor.execute("BEGIN")
        survivor.execute("UPDATE account SET balance = balance - 10 WHERE id = 1 RETURNING balance")
        victim.execute("BEGIN")
        victim.execute("UPDATE account SET balance = balance - 30 WHERE id = 2")
        victim.execute("INSERT INTO transfer (amount) SELECT count(*) FROM transfer RETURNING id")
        survivor.execute("SELECT nextval('transfer_id_seq')")
        credit = BackgroundStatement(survivor, "UPDATE account SET balance = balance + 10 WHERE id = 2; COMMIT")
        time.sleep(0.3)
        outcome = execute_statement(victim, "UPDATE account SET balance = balance + 30 WHERE id = 1; COMMIT")
        return verify_single_commit(cluster.connect("shop"), [credit.wait_for_outcome(30), outcome], [[90, 110], [130, 70]])


run_case(check)
