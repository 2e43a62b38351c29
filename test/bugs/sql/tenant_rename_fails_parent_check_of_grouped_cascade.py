"""A plain UPDATE of a tenant's key, which cascades through composite foreign keys, gets 23503. PostgreSQL 17 and 063643c6 accept it.

Promise: docs/writes.md: results and error codes of foreign keys are those of PostgreSQL 17.
Cause: enforceRemovals groups the actions of a level by foreign key, so it writes the comment of member 2 before the project of member 1.
The comment's check then precedes the cascade from the project to its task, and runs before that task has its new key.
PostgreSQL handles member 1 first. The check used to run after all actions, which hid the different order.
With CONTROL=1, the project's foreign key is created first, so both orders agree.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

TABLES = """
CREATE TABLE tenant (slug text PRIMARY KEY);
CREATE TABLE member (tenant text REFERENCES tenant ON UPDATE CASCADE, id int, PRIMARY KEY (tenant, id));
CREATE TABLE project (tenant text, id int, owner_id int, PRIMARY KEY (tenant, id));
CREATE TABLE task (tenant text, id int, project_id int, PRIMARY KEY (tenant, id), FOREIGN KEY (tenant, project_id) REFERENCES project ON UPDATE CASCADE);
CREATE TABLE comment (tenant text, id int, author_id int, task_id int, PRIMARY KEY (tenant, id), FOREIGN KEY (tenant, task_id) REFERENCES task ON UPDATE CASCADE)
"""
FOREIGN_KEYS = [
    "ALTER TABLE comment ADD FOREIGN KEY (tenant, author_id) REFERENCES member ON UPDATE CASCADE",
    "ALTER TABLE project ADD FOREIGN KEY (tenant, owner_id) REFERENCES member ON UPDATE CASCADE",
]
ROWS = """
INSERT INTO tenant VALUES ('old'); INSERT INTO member VALUES ('old', 1), ('old', 2);
INSERT INTO project VALUES ('old', 1, 1); INSERT INTO task VALUES ('old', 1, 1); INSERT INTO comment VALUES ('old', 1, 2, 1)
"""


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        for statement in (TABLES, *(reversed(FOREIGN_KEYS) if IS_CONTROL else FOREIGN_KEYS), ROWS):
            connection.execute(statement)
        try:
            connection.execute("UPDATE tenant SET slug = 'new'")
        except psycopg.errors.ForeignKeyViolation as error:
            return f"the UPDATE gave 23503 ({error.diag.message_primary}), expected UPDATE 1"
        return None


run_case(check)
