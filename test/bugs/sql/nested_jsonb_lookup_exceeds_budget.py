"""A lookup such as document -> 'labels' ->> key, once for each of 40,000 rows, fits in the default budget.

Promise: docs/budgets.md, the default budget. CONTROL=1 makes the same lookup with #>>, which has no intermediate result.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

ROW_COUNT = 40000
SCHEMA = f"""
CREATE TABLE translation (id int PRIMARY KEY, document jsonb);
INSERT INTO translation SELECT 1, jsonb_build_object('labels', texts, 'hints', texts, 'errors', texts)
FROM (SELECT jsonb_object_agg('key' || id, md5(id::text)) AS texts FROM generate_series(1, 5000) id) source;
CREATE TABLE event (id int PRIMARY KEY, key text);
INSERT INTO event SELECT id, 'key' || (id % 5000 + 1) FROM generate_series(1, {ROW_COUNT}) id"""
LOOKUP = "document #>> ARRAY['labels', key]" if IS_CONTROL else "document -> 'labels' ->> key"


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop", budget={})
        # The operator's sessions use no request units, so the query has the whole burst.
        login = cluster.call_admin("POST", "/v1/databases/shop/operator-login")[1]
        with cluster.connect("shop", user=login["user"], password=login["password"]) as operator:
            operator.execute(SCHEMA)
        try:
            row_count = cluster.connect("shop").execute(f"SELECT count({LOOKUP}) FROM event, translation").fetchone()[0]
        except psycopg.errors.ConfigurationLimitExceeded:
            return f"{ROW_COUNT} evaluations of {LOOKUP} got 53400"
        return None if row_count == ROW_COUNT else f"counted {row_count} rows, expected {ROW_COUNT}"


run_case(check)
