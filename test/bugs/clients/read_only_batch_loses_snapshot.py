"""An HTTP batch with Neon-Batch-Read-Only fails when a migration drops its table, unlike a READ ONLY block.

The control sends the same batch with BEGIN READ ONLY and COMMIT in place of the header.
"""
import concurrent.futures
import json
import urllib.error
import urllib.request

from cluster import IS_CONTROL, Cluster, run_case, wait_until

QUERIES = ["SELECT count(*) FROM orders", "SELECT pg_sleep(2)", "SELECT sum(total) FROM orders"]
COUNT_SLEEPING = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'SELECT pg_sleep%'"


def send_batch(cluster):
    """Returns the body of an error response, or None."""
    queries = ["BEGIN READ ONLY", *QUERIES, "COMMIT"] if IS_CONTROL else QUERIES
    request = urllib.request.Request(
        cluster.info["admin_urls"][0] + "/sql", json.dumps({"queries": [{"query": query} for query in queries]}).encode(),
        {"Neon-Connection-String": cluster.get_url("shop"), "Neon-Batch-Read-Only": json.dumps(not IS_CONTROL)})
    try:
        urllib.request.urlopen(request, timeout=30).close()
    except urllib.error.HTTPError as error:
        return json.load(error)


def check():
    with Cluster() as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute("CREATE TABLE orders (total int); INSERT INTO orders VALUES (5)")
            response = pool.submit(send_batch, cluster)
            wait_until(lambda: connection.execute(COUNT_SLEEPING).fetchone()[0], description="the second statement of the batch")
            connection.execute("DROP TABLE orders")
            if error := response.result():
                return f"the read-only batch failed with {error['code']}: {error['message']}"


run_case(check)
