"""A DELETE under another extra_float_digits removes the entry of an index on a float's text (docs/schema.md: Functions of indexes).

CONTROL=1 keeps the setting.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE points (id int PRIMARY KEY, latitude float8);
CREATE UNIQUE INDEX ON points (md5(latitude::text));
INSERT INTO points VALUES (1, 1 / 7::float8)"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        connection.execute(f"SET extra_float_digits = {1 if IS_CONTROL else 0}; DELETE FROM points; RESET extra_float_digits")
        try:
            connection.execute("INSERT INTO points VALUES (2, 1 / 7::float8)")
        except psycopg.errors.UniqueViolation:
            return f"an empty table gives 23505, and the check returns {connection.execute('SELECT * FROM baltradb_check_indexes()').fetchall()}"


run_case(check)
