"""A search of a GIN index for a rare word, a common word and a common prefix returns its rows (docs/queries.md).

CONTROL=1 searches for a whole word in place of the prefix.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE product (id int PRIMARY KEY, title text NOT NULL, terms tsvector GENERATED ALWAYS AS (to_tsvector('simple', title)) STORED);
CREATE INDEX ON product USING gin (terms);
INSERT INTO product SELECT i, CASE WHEN i % 100 = 0 THEN 'acme' ELSE 'other' END || ' running shoe' FROM generate_series(1, 5000) i;
"""
SEARCH_QUERY = "acme & shoe & " + ("running" if IS_CONTROL else "run:*")


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            try:
                rows = connection.execute("SELECT id, title FROM product WHERE terms @@ to_tsquery('simple', %s)", [SEARCH_QUERY]).fetchall()
            except psycopg.errors.InternalError_ as error:
                return f"expected 50 rows, got {error.sqlstate}: {error.diag.message_primary}"
    if len(rows) != 50:
        return f"expected 50 rows, got {len(rows)}"


run_case(check)
