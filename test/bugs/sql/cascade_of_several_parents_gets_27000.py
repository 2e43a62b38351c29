"""A statement deletes several parent rows, although a child's BEFORE trigger changes a child of another of those parents.

Promise: docs/writes.md: foreign key actions and triggers have PostgreSQL 17's results. CONTROL=1 deletes each parent in its own statement.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE list (id int PRIMARY KEY);
CREATE TABLE item (id int PRIMARY KEY, list_id int REFERENCES list ON DELETE {action}, linked_id int);
INSERT INTO list VALUES (1), (2);
INSERT INTO item VALUES (1, 1, 2), (2, 2, 1);
CREATE FUNCTION clear_links() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE item SET linked_id = NULL WHERE linked_id = OLD.id;
    RETURN coalesce(NEW, OLD);
END $$;
CREATE TRIGGER clear_links BEFORE DELETE OR UPDATE OF list_id ON item FOR EACH ROW EXECUTE FUNCTION clear_links();
"""
STATEMENTS = ["DELETE FROM list WHERE id = 1", "DELETE FROM list WHERE id = 2"] if IS_CONTROL else ["DELETE FROM list"]
# Each entry has an action, and the rows of item after the deletion on PostgreSQL 17.
CASES = [("CASCADE", []), ("SET NULL", [(1, None, None), (2, None, None)])]


def check():
    violations = []
    with Cluster() as cluster:
        for index, (action, expected_rows) in enumerate(CASES):
            cluster.create_database(f"shop{index}")
            with cluster.connect(f"shop{index}") as connection:
                connection.execute(SCHEMA.format(action=action))
                try:
                    for statement in STATEMENTS:
                        connection.execute(statement)
                    actual = connection.execute("SELECT * FROM item ORDER BY id").fetchall()
                except psycopg.errors.TriggeredDataChangeViolation as error:
                    actual = error.sqlstate
                if actual != expected_rows:
                    violations.append(f"ON DELETE {action}: expected the items {expected_rows}, got {actual}")
    return "; ".join(violations) or None


run_case(check)
