"""A wait that PostgreSQL has too lasts until the holder ends.

Each statement runs in a block, and waits for an idle block for 7 s. With CONTROL=1, that block idles for 1 s.
"""
import time

from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE parent (id int PRIMARY KEY, code int UNIQUE); INSERT INTO parent VALUES (1, 1), (2, 2), (3, 3);
CREATE TABLE child (id int PRIMARY KEY, parent_id int REFERENCES parent ON DELETE CASCADE, quantity int);
CREATE TABLE note (id int PRIMARY KEY, parent_id int REFERENCES parent);
INSERT INTO child VALUES (1, 1, 0); INSERT INTO note VALUES (1, 3); CREATE SEQUENCE invoice_number; CREATE TABLE invoice (number int)"""
CASES = [
    ("UPDATE child SET quantity = 1 WHERE id = 1", "DELETE FROM parent WHERE id = 1"),
    ("DELETE FROM child WHERE id = 1", "DELETE FROM parent WHERE id = 1"),
    ("DELETE FROM note WHERE id = 1", "DELETE FROM parent WHERE id = 3"),
    ("INSERT INTO child VALUES (2, 2, 0)", "UPDATE parent SET id = 22 WHERE id = 2"),
    ("SELECT nextval('invoice_number'); INSERT INTO invoice VALUES (1)", "ALTER SEQUENCE invoice_number INCREMENT 2"),
    ("ALTER SEQUENCE invoice_number INCREMENT 3", "ALTER SEQUENCE invoice_number INCREMENT 2"),
]


def start_case(cluster, name, held, requested):
    cluster.create_database(name)
    holder, waiter = cluster.connect(name), cluster.connect(name)
    holder.execute(SCHEMA)
    holder.execute("BEGIN")
    holder.execute(held)
    waiter.execute("BEGIN")
    return holder, BackgroundStatement(waiter, requested)


def check():
    with Cluster() as cluster:
        cases = {case: start_case(cluster, f"shop{index}", *case) for index, case in enumerate(CASES)}
        time.sleep(1 if IS_CONTROL else 7)
        failures = []
        for (held, requested), (holder, statement) in cases.items():
            holder.execute("ROLLBACK")
            if statement.wait_for_outcome(10) == "55P03":
                failures.append(f"{requested} behind {held}")
        if failures:
            return "expected a wait, got 55P03 for:\n" + "\n".join(failures)


run_case(check)
