"""A trigger with WHEN (pg_trigger_depth() = 0) does not fire for the rows that a self-referencing foreign key cascades to.

Promise: docs/writes.md lists WHEN, pg_trigger_depth() and self references as supported.
CONTROL=1 tests the depth in the function's body in place of WHEN.
"""
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE TABLE author (id int PRIMARY KEY, penalty int NOT NULL DEFAULT 0);
CREATE TABLE comment (id int PRIMARY KEY, author_id int, parent_id int REFERENCES comment ON DELETE CASCADE);
INSERT INTO author VALUES (1), (2), (3);
INSERT INTO comment VALUES (1, 1, NULL), (2, 2, 1), (3, 3, 2);
CREATE FUNCTION charge_penalty() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE author SET penalty = penalty + 1 WHERE id = OLD.author_id {"AND pg_trigger_depth() = 1" if IS_CONTROL else ""};
    RETURN OLD;
END $$;
CREATE TRIGGER charge_penalty BEFORE DELETE ON comment FOR EACH ROW {"" if IS_CONTROL else "WHEN (pg_trigger_depth() = 0)"}
    EXECUTE FUNCTION charge_penalty();
"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            connection.execute("DELETE FROM comment WHERE id = 1")
            penalties = [penalty for penalty, in connection.execute("SELECT penalty FROM author ORDER BY id")]
    return None if penalties == [1, 0, 0] else f"expected the penalties [1, 0, 0], got {penalties}"


run_case(check)
