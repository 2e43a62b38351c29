"""Promise: values that blocks take under the lock of one row ascend in the order of their commits, as in PostgreSQL.

An account's status is that of its last event. Two blocks update two accounts in opposite orders, append an event after each update, and deadlock.
The events are ordered by statement_timestamp(), or by a sequence on which each block first calls setval. With CONTROL=1 they are ordered by
clock_timestamp(), or by a sequence without setval. There is no fault.
"""

import time

from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE TABLE account (id int PRIMARY KEY, status text); INSERT INTO account VALUES (1), (2);
CREATE TABLE event (id bigserial PRIMARY KEY, account_id int, status text,
    created_at timestamptz DEFAULT {"clock_timestamp()" if IS_CONTROL else "statement_timestamp()"})"""
FIRST_STATEMENTS = {"created_at": "SELECT 1", "id": "SELECT 1" if IS_CONTROL else "SELECT setval('event_id_seq', nextval('event_id_seq') + 99)"}


def make_change(account_id, status):
    return [f"UPDATE account SET status = '{status}' WHERE id = {account_id}", f"INSERT INTO event (account_id, status) VALUES ({account_id}, '{status}')"]


def verify_order(cluster, column):
    cluster.create_database(column)
    first, second = cluster.connect(column, 0), cluster.connect(column, 1)
    first.execute(SCHEMA)
    for connection, account_id, status in ((first, 1, "open"), (second, 2, "closed")):
        for statement in ("BEGIN", FIRST_STATEMENTS[column], *make_change(account_id, status)):
            connection.execute(statement)
    first_change = BackgroundStatement(first, "; ".join([*make_change(2, "open"), "COMMIT"]))
    time.sleep(0.3)
    second_change = BackgroundStatement(second, "; ".join([*make_change(1, "closed"), "COMMIT"]))
    outcomes = sorted(change.wait_for_outcome(30) for change in (first_change, second_change))
    if outcomes not in (["40P01", "UPDATE 1"], ["UPDATE 1"] * 2):
        return f"expected commits and at most one 40P01, got {outcomes}"
    reader = cluster.connect(column)
    expected = reader.execute("SELECT id, status FROM account ORDER BY id").fetchall()
    latest = reader.execute(f"SELECT DISTINCT ON (account_id) account_id, status FROM event ORDER BY account_id, {column} DESC").fetchall()
    return None if latest == expected else f"expected the latest events by {column} to be {expected}, got {latest}"


def check():
    with Cluster() as cluster:
        return "; ".join(filter(None, (verify_order(cluster, column) for column in FIRST_STATEMENTS)))


run_case(check)
