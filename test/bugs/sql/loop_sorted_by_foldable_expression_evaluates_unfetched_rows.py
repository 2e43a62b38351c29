"""A loop whose first sort key PostgreSQL 17 folds gets 22007 for a row that it never fetches. PostgreSQL 17 and 063643c6 return the first row.

Promise: docs/sql.md: a function in a sorted select list runs at each fetch, unless no index can have the order of the first sort key.
Cause: hasConstantSelector knows only a CASE or COALESCE whose whole first argument is constant. PostgreSQL also folds a strict operator
with a null parameter, AND and OR with a constant operand, an inlinable function and a widening cast, and then scans an index.
With CONTROL=1, each loop is ordered by id directly.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

ORDERS = ["id = pinned_id DESC, id", "CASE WHEN sort_key = 'name' AND name <> '' THEN name END, id", "get_sort_key(id)", "code::varchar(20)"]
SCHEMA = """
CREATE TABLE item (id int PRIMARY KEY, code varchar(9) UNIQUE, name text, due text);
INSERT INTO item SELECT id, id, 'item', CASE id WHEN 900 THEN 'unknown' ELSE '2020-01-01' END FROM generate_series(1, 1000) id;
ANALYZE item;
CREATE FUNCTION get_sort_key(id int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT id'
"""
LOOP = """
DO $$ DECLARE pinned_id int; sort_key text := 'id'; result date;
BEGIN FOR result IN SELECT due::date FROM item ORDER BY {order} LOOP EXIT; END LOOP; END $$
"""


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        violations = []
        for order in ORDERS:
            try:
                connection.execute(LOOP.format(order="id" if IS_CONTROL else order))
            except psycopg.errors.InvalidDatetimeFormat:
                violations.append(f"ORDER BY {order}: expected no error, got 22007")
        return "; ".join(violations) or None


run_case(check)
