"""A loop ordered by a CASE that selects the primary key gets 22007 for a row that it never fetches. PostgreSQL 17 and 063643c6 return the first row.

Promise: docs/sql.md: a function in a sorted select list runs at each fetch, unless no index can have the order of the first sort key.
Cause: isUnindexedExpr takes any expression over columns for one that needs a sort. PostgreSQL folds this CASE to id, and scans the index.
With CONTROL=1, the loop is ordered by id directly.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

ORDER = "id" if IS_CONTROL else "CASE WHEN sort_key = 'name' THEN name END, CASE WHEN sort_key = 'id' THEN id END"
SCHEMA = f"""
CREATE TABLE item (id int PRIMARY KEY, name text, due text);
INSERT INTO item SELECT id, 'item', CASE id WHEN 900 THEN 'unknown' ELSE '2020-01-01' END FROM generate_series(1, 1000) id;
ANALYZE item;
CREATE FUNCTION get_first_date(sort_key text) RETURNS date LANGUAGE plpgsql AS $$
DECLARE result date;
BEGIN FOR result IN SELECT due::date FROM item ORDER BY {ORDER} LOOP RETURN result; END LOOP; END $$
"""


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        try:
            connection.execute("SELECT get_first_date('id')")
        except psycopg.errors.InvalidDatetimeFormat as error:
            return f"the loop gave 22007 ({error.diag.message_primary}), expected 2020-01-01"
        return None


run_case(check)
