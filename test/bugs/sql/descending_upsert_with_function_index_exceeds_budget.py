"""An upsert of 6,000 rows in descending key order fits in the default budget, if an index calls a user-defined function.

Promise: docs/budgets.md, the default budget. CONTROL=1 writes the same rows in ascending order.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE FUNCTION fold_case(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower($1)';
CREATE TABLE contact (id int PRIMARY KEY, name text);
CREATE INDEX ON contact (fold_case(name));
INSERT INTO contact SELECT id, 'name ' || id FROM generate_series(1, 6000) id"""
UPSERT = f"""
INSERT INTO contact SELECT id, 'new ' || id FROM generate_series({"1, 6000" if IS_CONTROL else "6000, 1, -1"}) id
ON CONFLICT (id) DO UPDATE SET name = excluded.name"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop", budget={})
        # The operator's sessions use no request units, so the write has the whole burst.
        login = cluster.call_admin("POST", "/v1/databases/shop/operator-login")[1]
        with cluster.connect("shop", user=login["user"], password=login["password"]) as operator:
            operator.execute(SCHEMA)
        try:
            cluster.connect("shop").execute(UPSERT)
        except psycopg.errors.ConfigurationLimitExceeded:
            return "the upsert of 6,000 rows got 53400"
        return None


run_case(check)
