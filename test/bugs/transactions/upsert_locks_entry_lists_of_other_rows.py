"""An open block that has upserted rows 1 to 500 does not delay an update of row 501, if an index calls a user-defined function.

Promise: docs/transactions.md, Locks. CONTROL=1 indexes the built-in lower(name).
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE FUNCTION fold_case(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower($1)';
CREATE TABLE contact (id int PRIMARY KEY, name text);
CREATE INDEX ON contact ({"lower" if IS_CONTROL else "fold_case"}(name));
INSERT INTO contact SELECT id, 'name ' || id FROM generate_series(1, 1000) id"""
UPSERT = "INSERT INTO contact SELECT id, 'new ' || id FROM generate_series(1, 500) id ON CONFLICT (id) DO UPDATE SET name = excluded.name"


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        importer, editor = cluster.connect("shop"), cluster.connect("shop")
        importer.execute(SCHEMA)
        with importer.transaction():
            importer.execute(UPSERT)
            try:
                editor.execute("UPDATE contact SET name = 'edited' WHERE id = 501")
            except psycopg.errors.LockNotAvailable:
                return "the update of row 501 got 55P03 behind an upsert of rows 1 to 500"
        return None


run_case(check)
