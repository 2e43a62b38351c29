"""A block reads a row that a policy with a subquery hides, while the owner has an uncommitted update of that row."""
import psycopg

from cluster import IS_CONTROL, Cluster

SCHEMA = """
CREATE ROLE member;
GRANT member TO CURRENT_USER;
CREATE TABLE friend (name text);
CREATE TABLE account (id int PRIMARY KEY, author text, note text);
INSERT INTO account VALUES (1, 'bob');
ALTER TABLE account ENABLE ROW LEVEL SECURITY;
CREATE POLICY shared ON account USING ({condition});
GRANT SELECT ON account, friend TO member"""


def read_hidden_row(policy_condition):
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as owner, cluster.connect("shop") as member:
            owner.execute(SCHEMA.format(condition=policy_condition))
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
