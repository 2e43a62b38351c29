"""The key of a deleted row is free (docs/guarantees.md).

The key and the predicate of a unique index call user functions. The predicate gets a body that omits a stored row, which is deleted
before REINDEX. CONTROL=1 keeps the body.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

PREDICATE = "CREATE OR REPLACE FUNCTION is_indexed(id int) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN id > {}; END'"
SCHEMA = """
CREATE FUNCTION fold_name(name text) RETURNS text IMMUTABLE RETURN lower(name);
CREATE TABLE items (id int PRIMARY KEY, name text);
CREATE UNIQUE INDEX ON items (fold_name(name)) WHERE is_indexed(id);
INSERT INTO items VALUES (1, 'a')"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(PREDICATE.format(0))
        connection.execute(SCHEMA)
        connection.execute(PREDICATE.format(0 if IS_CONTROL else 1))
        connection.execute("DELETE FROM items")
        try:
            connection.execute("INSERT INTO items VALUES (2, 'a')")
        except psycopg.errors.UniqueViolation:
            return "an empty table gives 23505"


run_case(check)
