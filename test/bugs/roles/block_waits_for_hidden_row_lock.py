"""A lock without a write on a row that a policy hides delays no transaction block (docs/roles.md).

A role's UPDATE of the hidden key must not get 55P03 under lock_timeout, because that reveals the row. Its scan takes an update
lock, which waited for every row lock of that key (docs/transactions.md: Locks).

CONTROL=1 uses a key that has no row.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE ROLE ada;
CREATE ROLE bob;
GRANT ada, bob TO CURRENT_USER;
CREATE TABLE account (id int PRIMARY KEY, author text, note text);
INSERT INTO account VALUES (1, 'bob');
ALTER TABLE account ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON account USING (author = current_user);
GRANT ALL ON account TO ada, bob"""
KEY = 9 if IS_CONTROL else 1


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as ada, cluster.connect("shop") as bob:
            ada.execute(SCHEMA)
            ada.execute("SET ROLE ada; SET lock_timeout = '2s'")
            bob.execute("SET ROLE bob")
            bob.execute("BEGIN")
            bob.execute(f"SELECT FROM account WHERE id = {KEY} FOR UPDATE")
            ada.execute("BEGIN")
            try:
                ada.execute(f"UPDATE account SET note = 'x' WHERE id = {KEY}")
            except psycopg.errors.LockNotAvailable:
                return "the UPDATE of a hidden row got 55P03, expected 0 rows"


run_case(check)
