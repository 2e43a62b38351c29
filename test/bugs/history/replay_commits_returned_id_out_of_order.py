"""Promise: a replay is invisible.

An account's status is that of its event with the highest ID. A block updates the account, and appends an event whose ID it returns. Two blocks
that change two accounts in opposite orders deadlock. With CONTROL=1 the inserts return nothing.
"""

import time

from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE account (id int PRIMARY KEY, status text); INSERT INTO account VALUES (1), (2);
CREATE TABLE event (id bigserial PRIMARY KEY, account_id int, status text)"""


def make_change(account_id, status):
    return f"""UPDATE account SET status = '{status}' WHERE id = {account_id};
        INSERT INTO event (account_id, status) VALUES ({account_id}, '{status}') {"" if IS_CONTROL else "RETURNING id"}"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        first, second = cluster.connect("shop", 0), cluster.connect("shop", 1)
        first.execute(SCHEMA)
        for connection, account_id, status in ((first, 1, "open"), (second, 2, "closed")):
            connection.execute("BEGIN")
            connection.execute(make_change(account_id, status))
        first_change = BackgroundStatement(first, make_change(2, "open") + "; COMMIT")
        time.sleep(0.3)
        second_change = BackgroundStatement(second, make_change(1, "closed") + "; COMMIT")
        print(f"outcomes {[change.wait_for_outcome(30) for change in (first_change, second_change)]}")
        reader = cluster.connect("shop")
        expected = reader.execute("SELECT id, status FROM account ORDER BY id").fetchall()
        latest = reader.execute("SELECT DISTINCT ON (account_id) account_id, status FROM event ORDER BY account_id, id DESC").fetchall()
        if latest != expected:
            return f"expected the latest events {expected}, got {latest}"


run_case(check)
