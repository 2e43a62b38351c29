"""Under the default budget, the throttled query of one customer with many rows still works for other customers.

With CONTROL=1, the expensive calls have another text.
"""
import collections
import concurrent.futures
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case

QUERY = "SELECT sum(amount) FROM purchase WHERE customer_id = %s"
DURATION_SECONDS = 25


def call_query(connection, query, customer_id, interval):
    counts, deadline = collections.Counter(), time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        try:
            connection.execute(query, [customer_id])
            counts["ok"] += 1
        except psycopg.Error as error:
            counts[error.sqlstate] += 1
        time.sleep(interval)
    return counts


def check():
    with Cluster("--query-nodes", "1") as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        default_budget = cluster.create_database("template", budget={})["budget"]
        cluster.create_database("shop")
        cluster.connect("shop").execute(
            "CREATE TABLE purchase (customer_id int, id int, amount int, PRIMARY KEY (customer_id, id));"
            "INSERT INTO purchase SELECT 0, id, 1 FROM generate_series(1, 500000) id; INSERT INTO purchase VALUES (1, 1, 1)")
        assert cluster.call_admin("PATCH", "/v1/databases/shop", {"budget": default_budget})[0] == 200
        time.sleep(2)
        expensive = pool.submit(call_query, cluster.connect("shop"), QUERY.replace("sum", "max") if IS_CONTROL else QUERY, 0, 0.01)
        counts = call_query(cluster.connect("shop"), QUERY, 1, 0.02)
        print(default_budget, "expensive:", expensive.result(), "cheap:", counts)
        assert expensive.result()["53400"], "the expensive calls were never refused"
        if counts["53400"]:
            return f"{counts['53400']} of {counts.total()} calls that read one row got 53400"


run_case(check)
