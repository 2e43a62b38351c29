"""A DELETE of two parents gets no 23503 for a row that its own cascade deletes, as in PostgreSQL 17.

Promise: docs/writes.md: results and error codes of foreign keys are those of PostgreSQL 17.
Cause: enforceRemovals groups the actions of a level by foreign key, so it deletes the comment of member 2 before the project of member 1.
On the next level, the NO ACTION check of that comment preceded the cascade from the project.
With CONTROL=1, the project's foreign key is created first, so both orders agree.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

CHILD_TABLES = [
    "CREATE TABLE comment (id int PRIMARY KEY, author_id int REFERENCES member ON DELETE CASCADE)",
    "CREATE TABLE project (id int PRIMARY KEY, owner_id int REFERENCES member ON DELETE CASCADE)",
]
SCHEMA = f"""
CREATE TABLE member (id int PRIMARY KEY);
{";".join(reversed(CHILD_TABLES) if IS_CONTROL else CHILD_TABLES)};
CREATE TABLE pin (comment_id int REFERENCES comment, project_id int REFERENCES project ON DELETE CASCADE);
INSERT INTO member VALUES (1), (2); INSERT INTO project VALUES (1, 1); INSERT INTO comment VALUES (1, 2); INSERT INTO pin VALUES (1, 1)
"""


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        try:
            connection.execute("DELETE FROM member")
        except psycopg.errors.ForeignKeyViolation as error:
            return f"the DELETE gave 23503 ({error.diag.message_primary}), expected DELETE 2"
        return None


run_case(check)
