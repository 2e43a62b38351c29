"""A wait that PostgreSQL has too lasts until the holder ends.

Each statement waits for an idle block for 7 s. With CONTROL=1, the block idles for 1 s.
"""
import time

from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE item (id serial PRIMARY KEY, quantity int); INSERT INTO item (quantity) VALUES (1);
CREATE TABLE report (total int); CREATE VIEW stock AS SELECT quantity FROM item"""
CASES = [
    ("UPDATE item SET quantity = 2 WHERE id = 1", "DELETE FROM item WHERE id IN (SELECT id FROM item WHERE quantity > 0)"),
    ("INSERT INTO report SELECT quantity FROM stock", "CREATE OR REPLACE VIEW stock AS SELECT quantity + 1 AS quantity FROM item"),
    ("INSERT INTO item (quantity) VALUES (2)", "ALTER SEQUENCE item_id_seq INCREMENT 2"),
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
        cases = {case[1]: start_case(cluster, f"shop{index}", *case) for index, case in enumerate(CASES)}
        time.sleep(1 if IS_CONTROL else 7)
        failures = []
        for requested, (holder, statement) in cases.items():
            holder.execute("ROLLBACK")
            if statement.wait_for_outcome(10) == "55P03":
                failures.append(requested)
        if failures:
            return f"expected a wait, got 55P03 for {failures}"


run_case(check)
