"""A write of one row does not block the insertion of another (docs/transactions.md: Locks).

All sessions have the default settings. The INSERT of row 3 must not wait for an open UPDATE of row 1, with any of INDEXES.
CONTROL=1 uses equivalent indexes that depend on no setting.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

FUNCTIONS = f"""
CREATE FUNCTION fold_email(email text) RETURNS text IMMUTABLE RETURN lower(email);
CREATE FUNCTION is_live(deleted_at timestamptz) RETURNS bool IMMUTABLE RETURN deleted_at IS NULL;
CREATE FUNCTION make_document(body text) RETURNS tsvector LANGUAGE sql IMMUTABLE
    AS $$ SELECT to_tsvector({"'english', " if IS_CONTROL else ""}body) $$"""
INDEXES = [
    "USING gin (make_document(email))",
    "(fold_email(email)) WHERE " + ("deleted_at IS NULL" if IS_CONTROL else "is_live(deleted_at)"),
    f"USING gin (to_tsvector('english', email || ' ' || score{'::numeric' if IS_CONTROL else ''}::text))",
]


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        first, second = cluster.connect("shop"), cluster.connect("shop")
        first.execute(FUNCTIONS)
        second.execute("SET lock_timeout = '2s'")
        blocking_indexes = []
        for index in INDEXES:
            first.execute(f"""CREATE TABLE users (id int PRIMARY KEY, email text, score float8, deleted_at timestamptz);
                CREATE INDEX ON users {index}; INSERT INTO users VALUES (1, 'ann', 1.5, now()), (2, 'bob', 2.5, NULL)""")
            first.execute("BEGIN; UPDATE users SET email = 'anna' WHERE id = 1")
            try:
                second.execute("INSERT INTO users VALUES (3, 'carl', 3.5, NULL)")
            except psycopg.errors.LockNotAvailable:
                blocking_indexes.append(index)
            first.execute("COMMIT")
            first.execute("DROP TABLE users")
        if blocking_indexes:
            return f"the INSERT of row 3 waited for the open UPDATE of row 1 with the indexes {blocking_indexes}"


run_case(check)
