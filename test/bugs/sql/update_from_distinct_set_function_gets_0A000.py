"""A statement that had PostgreSQL's result in b8828e1 keeps it.

UPDATE ... FROM (SELECT f()) changes a column that f neither returns nor tests. f looks up one parent twice, so the statement is refused.
CONTROL=1 gives each parent one child.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""CREATE TABLE parent (id int PRIMARY KEY, visit_count int); CREATE TABLE child (id int PRIMARY KEY, parent_id int);
INSERT INTO parent VALUES (1, 0), (2, 0); INSERT INTO child VALUES (1, 1), (3, 2){'' if IS_CONTROL else ', (2, 1)'};
CREATE FUNCTION list_used_parents() RETURNS SETOF int LANGUAGE sql AS 'SELECT DISTINCT p.id FROM child c JOIN parent p ON p.id = c.parent_id'"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        try:
            outcome = connection.execute(
                "UPDATE parent SET visit_count = visit_count + 1 FROM (SELECT list_used_parents() AS used_id) used WHERE id = used_id").statusmessage
        except psycopg.Error as error:
            outcome = error.sqlstate
        if outcome != "UPDATE 2":
            return f"expected UPDATE 2, got {outcome}"


run_case(check)
