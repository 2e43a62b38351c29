"""A block's read gets 55P03 for an uncommitted write of a row that a policy with a correlated subquery hides, which reveals that row.

Promise (docs/roles.md): a role sees only the rows that its policies allow.
Cause: storage cannot test the subquery, so the read's lock conflicts with every write of its key.
CONTROL=1 commits the owner's write first.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE ROLE member;
GRANT member TO CURRENT_USER;
CREATE TABLE friend (name text);
CREATE TABLE account (id int PRIMARY KEY, author text, note text);
INSERT INTO account VALUES (1, 'bob');
ALTER TABLE account ENABLE ROW LEVEL SECURITY;
CREATE POLICY shared ON account USING (EXISTS (SELECT FROM friend WHERE name = author));
GRANT SELECT ON account, friend TO member"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as owner, cluster.connect("shop") as member:
            owner.execute(SCHEMA)
            owner.execute("BEGIN; UPDATE account SET note = 'x' WHERE id = 1")
            if IS_CONTROL:
                owner.execute("COMMIT")
            member.execute("SET ROLE member; SET lock_timeout = 100")
            member.execute("BEGIN")
            try:
                member.execute("SELECT * FROM account WHERE id = 1")
            except psycopg.errors.LockNotAvailable:
                return "the read of a hidden row got 55P03, expected 0 rows"
    return None


run_case(check)
