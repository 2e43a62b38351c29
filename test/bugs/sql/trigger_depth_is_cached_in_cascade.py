"""A trigger with WHEN (pg_trigger_depth() = 0) also fires for the rows that a self-referencing foreign key cascades to.

Deleting a comment deletes its replies by ON DELETE CASCADE. A trigger guarded by pg_trigger_depth() charges a penalty only for the
comment that the statement names. PostgreSQL 17 charges one author, and baltradb also charges the authors of both replies.
A cascade into another table is right.

Promise: docs/writes.md lists WHEN, pg_trigger_depth() and self references as supported.
Cause: internal/sql/exec/expression.go, compileInvariant keeps the value of the STABLE call for the life of the Evaluator in
tableWriter.triggerConditions. mutationQueue.modifyChildren in exec/mutation_actions.go raises the trigger depth, but reuses that writer.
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
