"""Promise: lock_timeout ends the wait of an autocommit INSERT for another transaction's uncommitted key.

asyncpg and postgres.js send Parse, Describe and Flush, read the description, and then send Bind, Execute and Sync.
The control sends the same INSERT in one round trip.
"""
from cluster import Cluster, IS_CONTROL, run_case
from wire import WireConnection, find_error

CLIENT_TIMEOUT_SECONDS = 15


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        holder = cluster.connect("shop", 1)
        holder.execute("CREATE TABLE item (id int PRIMARY KEY)")
        holder.execute("BEGIN")
        holder.execute("INSERT INTO item VALUES (1)")
        client = WireConnection(cluster.get_url("shop"), CLIENT_TIMEOUT_SECONDS)
        client.run_query("SET lock_timeout = '300ms'")
        execute = client.parse_and_execute if IS_CONTROL else client.describe_and_execute
        try:
            error = find_error(execute("INSERT INTO item VALUES ($1)", [1]))
        except TimeoutError:
            return f"expected 55P03 after lock_timeout = 300 ms, got no reply within {CLIENT_TIMEOUT_SECONDS} s"
        if not error or error[1] != "55P03":
            return f"expected 55P03, got {error}"


run_case(check)
