"""A cascade moves a child that a BEFORE trigger inserts while the parents' keys shift.

Promise: docs/writes.md: referential actions and triggers behave as in PostgreSQL 17. CONTROL=1 inserts the child before the UPDATE.
"""
from cluster import IS_CONTROL, Cluster, run_case

INSERTION = "INSERT INTO item VALUES (20, 2);"
SCHEMA = f"""
CREATE TABLE shelf (id int PRIMARY KEY, name text); INSERT INTO shelf VALUES (1, 'first'), (2, 'second'), (3, 'third');
CREATE TABLE item (id int PRIMARY KEY, shelf_id int REFERENCES shelf ON UPDATE CASCADE); INSERT INTO item VALUES (1, 1);
CREATE FUNCTION add_item() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN {"" if IS_CONTROL else INSERTION} RETURN NEW; END';
CREATE TRIGGER add_item BEFORE UPDATE ON item FOR EACH ROW WHEN (OLD.id = 1) EXECUTE FUNCTION add_item();
{INSERTION if IS_CONTROL else ""}"""


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        connection.execute("UPDATE shelf SET id = id - 1")
        name = connection.execute("SELECT name FROM shelf JOIN item ON shelf_id = shelf.id WHERE item.id = 20").fetchone()[0]
        return None if name == "second" else f"item 20 references shelf {name!r}, expected 'second'"


run_case(check)
