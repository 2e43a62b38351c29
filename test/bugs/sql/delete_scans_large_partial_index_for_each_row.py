"""A DELETE of rows that a partial index omits does not scan the index (docs/schema.md: Functions of indexes).

The entries exceed the query memory. CONTROL=1 has a predicate without a function.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

PREDICATE = "id > 0" if IS_CONTROL else "is_positive(id)"
SCHEMA = f"""
CREATE FUNCTION fold_path(path text) RETURNS text IMMUTABLE RETURN lower(path);
CREATE FUNCTION is_positive(id int) RETURNS bool IMMUTABLE RETURN id > 0;
CREATE TABLE files (id int PRIMARY KEY, path text);
CREATE INDEX ON files (fold_path(path)) WHERE {PREDICATE};
INSERT INTO files SELECT -id, 'omitted' FROM generate_series(1, 300) id"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        for start in range(1, 160_000, 20_000):
            connection.execute(f"INSERT INTO files SELECT id, id || repeat('v', 1000) FROM generate_series({start}, {start + 19_999}) id")
        connection.execute("SET statement_timeout = '20s'")
        try:
            connection.execute("DELETE FROM files WHERE id < 0")
        except psycopg.errors.QueryCanceled:
            return "the DELETE of 300 rows did not end within 20 s"


run_case(check)
