"""Promise: a deadlock between blocks that have not shown their clients the contested values is resolved by replay.

Each block inserts one order with RETURNING, and then decrements two stock rows in random order. The INSERT is executed
with a row limit of 1, as asyncpg's fetchval and fetchrow do. The control has no row limit, as asyncpg's fetch.
"""
import collections
import random
import threading
import time

from cluster import Cluster, IS_CONTROL, run_case
from wire import WireConnection, find_error

CLIENT_COUNT, DURATION_SECONDS = 8, 15


def run_block(client):
    """Returns the SQLSTATE of the block's error, or None."""
    client.run_query("BEGIN")
    error = find_error(client.parse_and_execute("INSERT INTO purchase (customer) VALUES ($1) RETURNING id", [1], 0 if IS_CONTROL else 1))
    for stock_id in random.sample(range(1, 5), 2):
        error = error or find_error(client.parse_and_execute("UPDATE stock SET quantity = quantity - 1 WHERE id = $1", [stock_id]))
    end_error = find_error(client.run_query("ROLLBACK" if error else "COMMIT"))
    error = error or end_error
    return error and error[1]


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        cluster.connect("shop").execute("""
            CREATE TABLE purchase (id serial PRIMARY KEY, customer int);
            CREATE TABLE stock (id int PRIMARY KEY, quantity int CHECK (quantity >= 0));
            INSERT INTO stock SELECT generate_series(1, 4), 1000000""")
        outcomes, deadline = [], time.monotonic() + DURATION_SECONDS

        def run_client(index):
            client = WireConnection(cluster.get_url("shop", index % 2))
            while time.monotonic() < deadline:
                outcomes.append(run_block(client))

        threads = [threading.Thread(target=run_client, args=(index,)) for index in range(CLIENT_COUNT)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        error_counts = collections.Counter(filter(None, outcomes))
        print(f"{len(outcomes)} blocks, errors: {dict(error_counts)}")
        if error_counts:
            return f"expected no error in {len(outcomes)} blocks, got {dict(error_counts)}"


run_case(check)
