"""A lock on a row that a policy hides neither fails a role's FOR UPDATE NOWAIT nor delays its UPDATE (docs/roles.md).

CONTROL=1 holds no lock.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE ROLE member;
GRANT member TO CURRENT_USER;
CREATE TABLE accounts (id int PRIMARY KEY, author text, email text UNIQUE, note text);
INSERT INTO accounts VALUES (1, 'ada', 'ada@example.com'), (2, 'bob', 'bob@example.com');
ALTER TABLE accounts ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON accounts USING (author = 'ada');
GRANT SELECT, UPDATE (note) ON accounts TO member"""


def run_statement(connection, statement):
    """Returns the row count, or the SQLSTATE."""
    try:
        return connection.execute(statement).rowcount
    except psycopg.Error as error:
        return error.sqlstate


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as owner, cluster.connect("shop") as member:
            owner.execute(SCHEMA)
            member.execute("SET ROLE member; SET lock_timeout = 500")
            if not IS_CONTROL:
                owner.execute("BEGIN; SELECT FROM accounts WHERE id = 2 FOR UPDATE")
            results = {name: run_statement(member, statement) for name, statement in {
                "absent row": "SELECT FROM accounts WHERE email = 'eve@example.com' FOR UPDATE NOWAIT",
                "hidden row": "SELECT FROM accounts WHERE email = 'bob@example.com' FOR UPDATE NOWAIT",
                "update of hidden row": "UPDATE accounts SET note = 'x' WHERE id = 2",
            }.items()}
    if set(results.values()) != {0}:
        return f"the role got {results}, expected 0 rows for each"


run_case(check)
