"""A plain DELETE succeeds and deletes an item, where PostgreSQL 17 and 063643c6 give 23503, because SET DEFAULT assigns a deleted key.

Promise: docs/writes.md: results and error codes of foreign keys are those of PostgreSQL 17.
Cause: resolveChecksOfChildren postpones the item's check, since SET DEFAULT for the default category writes that row again. The NO ACTION
check of that second write is queued behind the cascade that deletes the item. The check used to run before the shelf's AFTER trigger.
With CONTROL=1, the item is on no shelf, so no cascade deletes it.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE TABLE category (id int PRIMARY KEY, parent_id int REFERENCES category ON DELETE CASCADE);
CREATE TABLE item (id int PRIMARY KEY, category_id int DEFAULT 1 REFERENCES category ON DELETE SET DEFAULT, shelf_id int);
CREATE TABLE shelf (id int PRIMARY KEY, category_id int REFERENCES category ON DELETE CASCADE);
ALTER TABLE item ADD FOREIGN KEY (shelf_id) REFERENCES shelf ON DELETE CASCADE;
CREATE FUNCTION ignore_event() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE TRIGGER shelf_deleted AFTER DELETE ON shelf FOR EACH ROW EXECUTE FUNCTION ignore_event();
INSERT INTO category VALUES (1, 2), (2, NULL), (3, NULL); INSERT INTO shelf VALUES (1, 3), (2, 2);
INSERT INTO item VALUES (1, 2, {"NULL" if IS_CONTROL else 1})
"""


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        try:
            connection.execute("DELETE FROM category WHERE id > 1")
        except psycopg.errors.ForeignKeyViolation:
            return None
        return f"the DELETE succeeded and left {connection.execute('TABLE item').rowcount} items, expected 23503"


run_case(check)
