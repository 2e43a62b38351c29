"""An import of 20,000 rows with one final setval fits the default budget (docs/budgets.md; docs/queries.md: Volatile functions).

The call runs once, above an aggregate that has read all inserted rows, so the INSERT checks its conflicts in batches.

CONTROL=1 returns the maximum without setval.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE staging (id int PRIMARY KEY);
CREATE TABLE item (id serial PRIMARY KEY);
INSERT INTO staging SELECT generate_series(1, 20000);
"""
RESULT = "max(id)" if IS_CONTROL else "setval('item_id_seq', max(id))"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop", budget={})
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            try:
                connection.execute(f"WITH imported AS (INSERT INTO item TABLE staging ON CONFLICT DO NOTHING RETURNING id) SELECT {RESULT} FROM imported")
            except psycopg.errors.ConfigurationLimitExceeded:
                return "the import of 20,000 rows got 53400"


run_case(check)
