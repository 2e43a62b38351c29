"""A block's read waits for an uncommitted write of a row that a policy hides from it, or gets 55P03, which reveals that row.

The owner has updated the hidden row, and idles. In PostgreSQL 17, the role's reads return no row at once, as for an absent row.

Promise (docs/roles.md): a role sees only the rows that its policies allow.
Cause: a block's read takes its read lock in storage, before the query node applies the policy.
CONTROL=1 commits the owner's write first.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE ROLE member;
GRANT member TO CURRENT_USER;
CREATE TABLE accounts (id int PRIMARY KEY, author text, note text);
INSERT INTO accounts VALUES (1, 'ada'), (2, 'bob');
ALTER TABLE accounts ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON accounts USING (author = 'ada');
GRANT SELECT, UPDATE (note) ON accounts TO member"""
READS = {
    "absent row": "SELECT * FROM accounts WHERE id = 3 FOR UPDATE NOWAIT",
    "hidden row with NOWAIT": "SELECT * FROM accounts WHERE id = 2 FOR UPDATE NOWAIT",
    "hidden row": "SELECT * FROM accounts WHERE id = 2"}


def read_in_block(connection, query):
    """Returns the row count, or the SQLSTATE."""
    try:
        with connection.transaction():
            return connection.execute(query).rowcount
    except psycopg.Error as error:
        return error.sqlstate


def check_reads(owner, member):
    owner.execute(SCHEMA)
    member.execute("SET ROLE member; SET lock_timeout = 100")
    results = {}
    for name, query in READS.items():
        owner.execute("BEGIN")
        owner.execute("UPDATE accounts SET note = %s WHERE id = 2", [name])
        if IS_CONTROL:
            owner.execute("COMMIT")
        results[name] = read_in_block(member, query)
        owner.execute("ROLLBACK")
    if set(results.values()) != {0}:
        return f"the role got {results}, expected 0 rows for each"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as owner, cluster.connect("shop") as member:
            return check_reads(owner, member)


run_case(check)
