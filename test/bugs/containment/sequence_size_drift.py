"""Promise: storage_bytes in a database's usage is its size.

In a split database, nextval lengthens a sequence's record outside the home range without adding to the database's size, and
dropping the sequence subtracts the whole record. Each cycle lowers the reported size.
The control does not split the database.
"""
import time

from cluster import Cluster, IS_CONTROL, run_case
from helpers import wait_until_replicated

CYCLE_COUNT = 200


def get_storage_bytes(cluster):
    """Waits until the dropped tables have been measured."""
    sizes = []
    while len(sizes) < 4 or len(set(sizes[-4:])) > 1:
        time.sleep(0.5)
        sizes.append(cluster.call_admin("GET", "/v1/databases/shop")[1]["usage"]["storage_bytes"])
    return sizes[-1]


def check():
    with Cluster(*([] if IS_CONTROL else ["--max-range-bytes", "1MiB"])) as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id int PRIMARY KEY, body text)")
        connection.execute("INSERT INTO item SELECT g, repeat('x', 1000) FROM generate_series(1, 5000) g")
        time.sleep(5)
        initial_size = get_storage_bytes(cluster)
        for _ in range(CYCLE_COUNT):
            connection.execute("CREATE TABLE staging (id serial PRIMARY KEY)")
            connection.execute("INSERT INTO staging DEFAULT VALUES")
            connection.execute("DROP TABLE staging")
        final_size = get_storage_bytes(cluster)
        print(f"storage_bytes: {initial_size} before, {final_size} after {CYCLE_COUNT} cycles")
        if abs(final_size - initial_size) > 16:
            return f"the same rows are reported as {initial_size} and then as {final_size} bytes"


run_case(check)
