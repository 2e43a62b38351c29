"""Promise: a deadlock victim whose client has seen an outdated sequence value or clock reading gets 40P01, and stores nothing.

An INSERT with WHERE NOT EXISTS and RETURNING id scans its table, which no other transaction writes. There is no fault.
With CONTROL=1 the searched column has an index.
"""

import time

from background_statement import BackgroundStatement, execute_statement
from cluster import IS_CONTROL, Cluster, run_case
from deadlock_outcome import verify_single_commit

SCHEMA = """
CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 100), (2, 100);
CREATE TABLE transfer (id bigserial PRIMARY KEY, request_id int); INSERT INTO transfer (request_id) SELECT generate_series(1, 5000)"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        survivor, victim = cluster.connect("shop", 0), cluster.connect("shop", 1)
        survivor.execute(SCHEMA)
        if IS_CONTROL:
            survivor.execute("CREATE INDEX ON transfer (request_id)")
        survivor.execute("BEGIN")
        survivor.execute("UPDATE account SET balance = balance - 10 WHERE id = 1 RETURNING balance")
        victim.execute("BEGIN")
        victim.execute("UPDATE account SET balance = balance - 30 WHERE id = 2")
        victim.execute("INSERT INTO transfer (request_id) SELECT 9000 WHERE NOT EXISTS (SELECT FROM transfer WHERE request_id = 9000) RETURNING id")
        survivor.execute("SELECT nextval('transfer_id_seq')")
        credit = BackgroundStatement(survivor, "UPDATE account SET balance = balance + 10 WHERE id = 2; COMMIT")
        time.sleep(0.3)
        outcome = execute_statement(victim, "UPDATE account SET balance = balance + 30 WHERE id = 1; COMMIT")
        return verify_single_commit(cluster.connect("shop"), [credit.wait_for_outcome(30), outcome], [[90, 110], [130, 70]])


run_case(check)
