"""On the default budget, a DELETE of 5,000 rows in WITH gets 53400 if the statement also inserts one note. 063643c6 runs it in 0.2 s.

Promise: docs/writes.md: each level of a cascade takes one more round trip, unless a table has triggers.
Cause: the note's check requires a key of post, so changesRequiredKeys makes the whole level run key by key, although no action touches that
key and the check follows all of them. The cascade by author_id outdates each post found for editor_id, which is then read again on its own.
With CONTROL=1, the note references no post.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

ROW_COUNT = 5000
SCHEMA = f"""
CREATE TABLE account (id int PRIMARY KEY);
CREATE TABLE post (id int PRIMARY KEY, author_id int REFERENCES account ON DELETE CASCADE, editor_id int REFERENCES account ON DELETE SET NULL);
CREATE INDEX ON post (author_id); CREATE INDEX ON post (editor_id);
CREATE TABLE note (post_id int REFERENCES post, deleted_count int);
INSERT INTO account SELECT generate_series(0, {ROW_COUNT});
INSERT INTO post SELECT id, id, id FROM account
"""
STATEMENT = f"WITH deleted AS (DELETE FROM account WHERE id > 0 RETURNING id) INSERT INTO note SELECT {'NULL' if IS_CONTROL else 0}, count(*) FROM deleted"


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop", budget={})
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        try:
            connection.execute(STATEMENT)
        except psycopg.errors.ConfigurationLimitExceeded as error:
            return f"the statement gave 53400 ({error.diag.message_hint}), expected INSERT 0 1"
        return None


run_case(check)
