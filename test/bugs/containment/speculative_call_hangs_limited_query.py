"""A query with LIMIT ends although its filter's STABLE function would loop for a row that the LIMIT excludes (docs/queries.md).

`get_root(id)` follows parent_id upward. Category 20 is its own parent, and the query needs only categories 1 to 19.
The control declares the function VOLATILE.
"""
import psycopg

from cluster import Cluster, IS_CONTROL, run_case

CYCLIC_ID = 20


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(f"""
            CREATE TABLE category (id int PRIMARY KEY, parent_id int);
            INSERT INTO category SELECT id, CASE id WHEN 1 THEN NULL WHEN {CYCLIC_ID} THEN id ELSE 1 END FROM generate_series(1, 5000) id;
            CREATE FUNCTION get_root(category_id int) RETURNS int {"VOLATILE" if IS_CONTROL else "STABLE"} LANGUAGE plpgsql AS $$
            DECLARE next_id int;
            BEGIN
                LOOP
                    SELECT parent_id INTO next_id FROM category WHERE id = category_id;
                    EXIT WHEN next_id IS NULL;
                    category_id := next_id;
                END LOOP;
                RETURN category_id;
            END $$""")
        connection.execute("SET statement_timeout = '5s'")
        try:
            rows = connection.execute(f"SELECT id FROM category WHERE get_root(id) = 1 ORDER BY id LIMIT {CYCLIC_ID - 1}").fetchall()
        except psycopg.Error as error:
            return f"the query got {error.sqlstate} instead of categories 1 to {CYCLIC_ID - 1}"
        return None if rows == [(category_id,) for category_id in range(1, CYCLIC_ID)] else f"the query returned {rows}"


run_case(check)
