"""A VOLATILE condition on the left table of a left or lateral join runs once for each row of that table (docs/queries.md).

CONTROL=1 applies the condition in a subquery on that table.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE purchase (id int PRIMARY KEY, is_claimed boolean NOT NULL DEFAULT false, item_ids int[]);
CREATE TABLE item (id int PRIMARY KEY, purchase_id int);
INSERT INTO purchase VALUES (1, false, '{1,2}'), (2, false, '{3,4}');
INSERT INTO item VALUES (1, 1), (2, 1), (3, 2), (4, 2);
CREATE FUNCTION claim_purchase(target_id int) RETURNS boolean LANGUAGE plpgsql AS
    $$ BEGIN UPDATE purchase SET is_claimed = true WHERE id = target_id AND NOT is_claimed; RETURN FOUND; END $$;
"""
JOINS = ["LEFT JOIN item i ON i.purchase_id = p.id", "CROSS JOIN LATERAL unnest(p.item_ids) i (id)"]


def check():
    violations = []
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            for join in JOINS:
                connection.execute("UPDATE purchase SET is_claimed = false")
                query = (f"SELECT i.id FROM (SELECT * FROM purchase WHERE claim_purchase(id) OFFSET 0) p {join}" if IS_CONTROL
                         else f"SELECT i.id FROM purchase p {join} WHERE claim_purchase(p.id)")
                try:
                    item_ids = sorted(item_id for item_id, in connection.execute(query))
                except psycopg.errors.FeatureNotSupported:
                    continue
                if item_ids != [1, 2, 3, 4]:
                    violations.append(f"{join}: expected the items [1, 2, 3, 4], got {item_ids}")
    return "; ".join(violations) or None


run_case(check)
