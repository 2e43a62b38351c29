"""A plain DELETE of all accounts gets 23503 for a comment that a cascade deletes first. PostgreSQL 17 and 063643c6 accept it.

Promise: docs/writes.md: results and error codes of foreign keys are those of PostgreSQL 17.
Cause: enforceRemovals groups the actions of a level by foreign key, so SET DEFAULT for account 2 precedes the deletion of the post of account 1.
The comment's check then precedes the cascade from that post, which cancels it in PostgreSQL.
With CONTROL=1, the post's foreign key is created first, so both orders agree.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

TABLES = """
CREATE TABLE account (id int PRIMARY KEY); CREATE TABLE post (id int PRIMARY KEY, author_id int);
CREATE TABLE comment (id int PRIMARY KEY, post_id int REFERENCES post ON DELETE CASCADE, author_id int DEFAULT 1)
"""
FOREIGN_KEYS = [
    "ALTER TABLE comment ADD FOREIGN KEY (author_id) REFERENCES account ON DELETE SET DEFAULT",
    "ALTER TABLE post ADD FOREIGN KEY (author_id) REFERENCES account ON DELETE CASCADE",
]
ROWS = "INSERT INTO account VALUES (1), (2); INSERT INTO post VALUES (1, 1); INSERT INTO comment VALUES (1, 1, 2)"


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        for statement in (TABLES, *(reversed(FOREIGN_KEYS) if IS_CONTROL else FOREIGN_KEYS), ROWS):
            connection.execute(statement)
        try:
            connection.execute("DELETE FROM account")
        except psycopg.errors.ForeignKeyViolation as error:
            return f"the DELETE gave 23503 ({error.diag.message_primary}), expected DELETE 2"
        return None


run_case(check)
