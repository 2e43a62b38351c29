"""Promise: a deadlock victim whose client has seen an outdated sequence value or clock reading gets 40P01, and stores nothing.

An INSERT with RETURNING id reads 3,000 rows of its table through an index. No other transaction writes that table. There is no fault.
With CONTROL=1 it reads 20 rows.
"""

import time

from background_statement import BackgroundStatement, execute_statement
from cluster import IS_CONTROL, Cluster, run_case
from deadlock_outcome import verify_single_commit

SCHEMA = """
CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 100), (2, 100);
CREATE TABLE transfer (id bigserial PRIMARY KEY, amount int, priority int NOT NULL DEFAULT 0);
INSERT INTO transfer (amount) SELECT 1 FROM generate_series(1, 5000); CREATE INDEX ON transfer (priority)"""
ROW_LIMIT = 20 if IS_CONTROL else 3000


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        survivor, victim = cluster.connect("shop", 0), cluster.connect("shop", 1)
        survivor.execute(SCHEMA)
        survivor.execute("BEGIN")
        survivor.execute("UPDATE account SET balance = balance - 10 WHERE id = 1 RETURNING balance")
        victim.execute("BEGIN")
        victim.execute("UPDATE account SET balance = balance - 30 WHERE id = 2")
        victim.execute(f"INSERT INTO transfer (amount) SELECT sum(amount) FROM (SELECT amount FROM transfer ORDER BY priority LIMIT {ROW_LIMIT}) t RETURNING id")
        survivor.execute("SELECT nextval('transfer_id_seq')")
        credit = BackgroundStatement(survivor, "UPDATE account SET balance = balance + 10 WHERE id = 2; COMMIT")
        time.sleep(0.3)
        outcome = execute_statement(victim, "UPDATE account SET balance = balance + 30 WHERE id = 1; COMMIT")
        return verify_single_commit(cluster.connect("shop"), [credit.wait_for_outcome(30), outcome], [[90, 110], [130, 70]])


run_case(check)
