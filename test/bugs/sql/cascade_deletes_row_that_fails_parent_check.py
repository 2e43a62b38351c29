"""A statement that points a row at a parent and then deletes that parent succeeds, and the cascade deletes the row with its subtree.

PostgreSQL 17 gives 23503 and changes nothing. An INSERT is acknowledged, with RETURNING, although its row is not stored.
Promise: docs/writes.md: results and error codes of MERGE, writes in WITH and foreign keys are those of PostgreSQL 17.
Cause: mutationQueue.finish and runWork run all removals before the parent checks that were queued earlier. parentCheck.verify then
skips the row, because the cascade has deleted or changed it. The control deletes another parent.
"""
import psycopg
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
DROP TABLE IF EXISTS folder;
CREATE TABLE folder (id int PRIMARY KEY, parent_id int REFERENCES folder ON DELETE CASCADE);
INSERT INTO folder VALUES (1, NULL), (2, 1), (3, 2), (8, NULL), (9, NULL);
"""
DELETED_ID = 8 if IS_CONTROL else 9
STATEMENTS = {
    "MERGE": f"""MERGE INTO folder USING (VALUES (2, 9, false), ({DELETED_ID}, NULL, true)) change (id, parent_id, is_deleted) ON folder.id = change.id
                 WHEN MATCHED AND is_deleted THEN DELETE WHEN MATCHED THEN UPDATE SET parent_id = change.parent_id""",
    "INSERT": f"WITH deleted AS (DELETE FROM folder WHERE id = {DELETED_ID}) INSERT INTO folder VALUES (4, 9) RETURNING id",
}


def check():
    violations = []
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        for command, statement in STATEMENTS.items():
            connection.execute(SCHEMA)
            try:
                tag = connection.execute(statement).statusmessage
            except psycopg.errors.ForeignKeyViolation:
                continue
            rows = connection.execute("SELECT id, parent_id FROM folder ORDER BY id").fetchall()
            if (2 if command == "MERGE" else 4, 9) not in rows:
                violations.append(f"{command} gave {tag!r} in place of 23503, and folder has the rows {rows}")
    return "; ".join(violations)


run_case(check)
