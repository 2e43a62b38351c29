"""Promise: transactions are serializable, sequence values increase, and a replay is invisible.

An account's balance is that of its entry with the highest ID. A block locks an account before it appends an entry. Two opposite transfers
deadlock, and both commit. There is no fault. With CONTROL=1 the second transfer starts after the first one's COMMIT.
"""

import time

from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE account (id int PRIMARY KEY); INSERT INTO account VALUES (1), (2);
CREATE TABLE entry (id bigserial PRIMARY KEY, account_id int, balance int); INSERT INTO entry (account_id, balance) VALUES (1, 100), (2, 100);
CREATE FUNCTION append_entry(target_id int, amount int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    PERFORM FROM account WHERE id = target_id FOR UPDATE;
    INSERT INTO entry (account_id, balance) SELECT account_id, balance + amount FROM entry WHERE account_id = target_id ORDER BY id DESC LIMIT 1;
END $$"""
TOTAL_QUERY = "SELECT sum(balance) FROM (SELECT DISTINCT ON (account_id) balance FROM entry ORDER BY account_id, id DESC) latest"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        first, second = cluster.connect("shop", 0), cluster.connect("shop", 1)
        first.execute(SCHEMA)
        first.execute("BEGIN")
        first.execute("SELECT append_entry(1, -10)")
        if not IS_CONTROL:
            second.execute("BEGIN")
            second.execute("SELECT append_entry(2, -30)")
        first_credit = BackgroundStatement(first, "SELECT append_entry(2, 10); COMMIT")
        time.sleep(0.3)
        if IS_CONTROL:
            first_credit.wait_for_outcome(30)
            second.execute("BEGIN")
            second.execute("SELECT append_entry(2, -30)")
        second_credit = BackgroundStatement(second, "SELECT append_entry(1, 30); COMMIT")
        outcomes = [credit.wait_for_outcome(30) for credit in (first_credit, second_credit)]
        reader = cluster.connect("shop")
        total = reader.execute(TOTAL_QUERY).fetchone()[0]
        print(f"outcomes {outcomes}, entries {reader.execute('SELECT * FROM entry ORDER BY id').fetchall()}")
        if total != 200:
            return f"expected a total balance of 200, got {total}"


run_case(check)
