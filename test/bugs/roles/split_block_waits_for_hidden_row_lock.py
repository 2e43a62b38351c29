"""In a split database too, a lock without a write on a row that a policy hides delays no transaction block (docs/roles.md).

Cause: home takes the update lock before any range has read the row, so it cannot tell that the policy's filter rejects it.
CONTROL=1 uses a key that has no row.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case, wait_until

SCHEMA = """
CREATE ROLE ada;
CREATE ROLE bob;
GRANT ada, bob TO CURRENT_USER;
CREATE TABLE account (id int PRIMARY KEY, author text, note text);
INSERT INTO account SELECT i, 'bob', repeat(md5(i::text), 64) FROM generate_series(1, 1500) i;
ALTER TABLE account ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON account USING (author = current_user);
GRANT ALL ON account TO ada, bob"""
KEY = 0 if IS_CONTROL else 1


def check():
    with Cluster("--max-range-bytes", "1MiB") as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as ada, cluster.connect("shop") as bob:
            ada.execute(SCHEMA)
            wait_until(lambda: len(cluster.call_admin("GET", "/v1/databases/shop/ranges")[1]["ranges"]) > 2, 60, "a split")
            ada.execute("SET ROLE ada; SET lock_timeout = '2s'")
            bob.execute("SET ROLE bob")
            bob.execute("BEGIN")
            bob.execute(f"SELECT FROM account WHERE id = {KEY} FOR UPDATE")
            ada.execute("BEGIN")
            try:
                ada.execute(f"UPDATE account SET note = 'x' WHERE id = {KEY}")
            except psycopg.errors.LockNotAvailable:
                return "the UPDATE of a hidden row got 55P03, expected 0 rows"
    return None


run_case(check)
