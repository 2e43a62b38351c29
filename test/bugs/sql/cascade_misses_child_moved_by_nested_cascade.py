"""A cascade moves a child that a trigger's own cascade has given to a later key, while the parents' keys shift.

Promise: docs/writes.md: referential actions and triggers behave as in PostgreSQL 17.
"""
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE TABLE parent (id int PRIMARY KEY);
CREATE TABLE child (id int PRIMARY KEY, parent_id int REFERENCES parent ON UPDATE CASCADE);
INSERT INTO parent VALUES (1), (2), (3);
INSERT INTO child VALUES (1, 1), (3, 3);
CREATE FUNCTION reuse_key() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF OLD.id = 1 THEN
    UPDATE parent SET id = 2 WHERE id = 3;
    {"UPDATE child SET id = id WHERE id = 0;" if IS_CONTROL else ""}
  END IF;
  RETURN NEW;
END $$;
CREATE TRIGGER reuse_key BEFORE UPDATE ON child FOR EACH ROW EXECUTE FUNCTION reuse_key();
"""
EXPECTED_ROWS = [(1, 11), (3, 12)]


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        connection.execute("UPDATE parent SET id = id + 10 WHERE id < 3")
        rows = connection.execute("SELECT id, parent_id FROM child ORDER BY id").fetchall()
        return None if rows == EXPECTED_ROWS else f"child has the rows {rows}, and in PostgreSQL {EXPECTED_ROWS}"


run_case(check)
