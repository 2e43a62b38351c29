"""On the default budget, an INSERT between two DELETEs of one statement gives 53400 for 5,000 rows. 063643c6 stays within the budget.

Promise: docs/writes.md: each level of a cascade takes one more round trip, unless a table has triggers.
Cause: for a check between two removed keys, changesRequiredKeys compares only primary keys. A reference to another unique key makes the
whole level run key by key, although no action deletes the referenced row.
With CONTROL=1, the note references the primary key.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE TABLE account (id int PRIMARY KEY);
CREATE TABLE post (id int {"PRIMARY KEY" if IS_CONTROL else "UNIQUE"},
    author_id int REFERENCES account ON DELETE CASCADE, editor_id int REFERENCES account ON DELETE SET NULL);
CREATE INDEX ON post (author_id); CREATE INDEX ON post (editor_id);
CREATE TABLE note (post_id int REFERENCES post (id), deleted_count int);
INSERT INTO account SELECT generate_series(0, 5000);
INSERT INTO post SELECT id, id, id FROM account
"""
STATEMENT = """
WITH deleted AS (DELETE FROM account WHERE id > 1 RETURNING id), added AS (INSERT INTO note SELECT 0, count(*) FROM deleted RETURNING 1)
DELETE FROM account WHERE id = (TABLE added)
"""


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop", budget={})
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        try:
            connection.execute(STATEMENT)
        except psycopg.errors.ConfigurationLimitExceeded as error:
            return f"the statement gave 53400 ({error.diag.message_hint}), expected DELETE 1"
        return None


run_case(check)
