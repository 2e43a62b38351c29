"""A write of a row that a partial index omits does not block the writers of other rows (docs/transactions.md: Locks).

The key and the predicate call user functions. CONTROL=1 has a predicate without a function.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

PREDICATE = "status = 'active'" if IS_CONTROL else "is_active(status)"
SCHEMA = f"""
CREATE FUNCTION fold_email(email text) RETURNS text IMMUTABLE RETURN lower(email);
CREATE FUNCTION is_active(status text) RETURNS bool IMMUTABLE RETURN status = 'active';
CREATE TABLE users (id int PRIMARY KEY, email text, status text);
CREATE UNIQUE INDEX ON users (fold_email(email)) WHERE {PREDICATE};
INSERT INTO users VALUES (1, 'a@example.com', 'pending'), (2, 'b@example.com', 'active')"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        first, second = cluster.connect("shop"), cluster.connect("shop")
        first.execute(SCHEMA)
        first.execute("BEGIN; UPDATE users SET status = 'active' WHERE id = 1")
        second.execute("SET lock_timeout = '3s'")
        try:
            second.execute("INSERT INTO users VALUES (3, 'c@example.com', 'active')")
        except psycopg.errors.LockNotAvailable:
            return "the INSERT of row 3 waited for 3 s for the open UPDATE of row 1"


run_case(check)
