"""A generated column, a default and a view reject a field of ROW(...) that is too long for its composite type (docs/schema.md).

CONTROL=1 has the same expressions in plain statements.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TYPE address AS (city text, zip varchar(5));
CREATE FUNCTION get_zip(home address) RETURNS text LANGUAGE sql AS 'SELECT home.zip';
CREATE TABLE import (city text, zip text);
INSERT INTO import VALUES ('Oslo', '12345-6789');
CREATE TABLE store (home address);
"""
# Each entry has a description, and statements of which one must fail with 22001.
CASES = [
    ("generated column", ["CREATE TABLE customer (city text, zip text, home address GENERATED ALWAYS AS (ROW(city, zip)) STORED)",
                          "INSERT INTO customer VALUES ('Oslo', '12345-6789') RETURNING home::text"]),
    ("default", ["CREATE TABLE supplier (home address DEFAULT ROW('Oslo', '12345-6789'))", "INSERT INTO supplier DEFAULT VALUES RETURNING home::text"]),
    ("view", ["CREATE VIEW import_zip AS SELECT get_zip(ROW(city, zip)) FROM import", "TABLE import_zip"])]
CONTROL_CASES = [
    ("INSERT", ["INSERT INTO store VALUES (ROW('Oslo', '12345-6789')) RETURNING home::text"]),
    ("SELECT", ["SELECT get_zip(ROW(city, zip)) FROM import"])]


def check():
    violations = []
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            for description, statements in CONTROL_CASES if IS_CONTROL else CASES:
                try:
                    for statement in statements:
                        cursor = connection.execute(statement)
                except (psycopg.errors.StringDataRightTruncation, psycopg.errors.FeatureNotSupported):
                    continue
                violations.append(f"{description}: expected 22001, got {cursor.fetchone()[0]}")
    return "; ".join(violations) or None


run_case(check)
