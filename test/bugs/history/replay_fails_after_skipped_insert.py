"""Promise: a deadlock victim whose client has seen an outdated sequence value or clock reading gets 40P01, and stores nothing.

ON CONFLICT DO NOTHING leaves a sequence value unused. The client then sees the ID of a constant row, and copies a balance into a table
without a sequence. There is no fault. With CONTROL=1 the tag is new, so its value is used.
"""

import time

from background_statement import BackgroundStatement, execute_statement
from cluster import IS_CONTROL, Cluster, run_case
from deadlock_outcome import verify_single_commit

SCHEMA = """
CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 100), (2, 100);
CREATE TABLE transfer (id bigserial PRIMARY KEY, amount int);
CREATE TABLE tag (id serial PRIMARY KEY, name text UNIQUE); INSERT INTO tag (name) VALUES ('existing');
CREATE TABLE balance_history (account_id int, balance int)"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        survivor, victim = cluster.connect("shop", 0), cluster.connect("shop", 1)
        survivor.execute(SCHEMA)
        survivor.execute("BEGIN")
        survivor.execute("UPDATE account SET balance = balance - 10 WHERE id = 1 RETURNING balance")
        victim.execute("BEGIN")
        victim.execute("UPDATE account SET balance = balance - 30 WHERE id = 2")
        victim.execute("INSERT INTO tag (name) VALUES (%s) ON CONFLICT DO NOTHING", ["new" if IS_CONTROL else "existing"])
        victim.execute("INSERT INTO transfer (amount) VALUES (30) RETURNING id")
        victim.execute("INSERT INTO balance_history SELECT id, balance FROM account WHERE id = 2")
        survivor.execute("SELECT nextval('transfer_id_seq')")
        credit = BackgroundStatement(survivor, "UPDATE account SET balance = balance + 10 WHERE id = 2; COMMIT")
        time.sleep(0.3)
        outcome = execute_statement(victim, "UPDATE account SET balance = balance + 30 WHERE id = 1; COMMIT")
        return verify_single_commit(cluster.connect("shop"), [credit.wait_for_outcome(30), outcome], [[90, 110], [130, 70]])


run_case(check)
