"""Promise: a prepared statement fails after DDL only if its result type has changed.

An INSERT without a result is prepared with an inferred parameter type and executed with a binary parameter, as pgx and
asyncpg do. Another connection then widens the column from integer to bigint. The control changes another column.
"""
import struct

from cluster import Cluster, IS_CONTROL, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop", 1)
        connection.execute("CREATE TABLE item (id int PRIMARY KEY, quantity int)")
        application = cluster.connect("shop")
        client = application.pgconn
        client.prepare(b"add_item", b"INSERT INTO item (id) VALUES ($1)")
        client.describe_prepared(b"add_item")
        connection.execute(f"ALTER TABLE item ALTER {'quantity' if IS_CONTROL else 'id'} TYPE bigint")
        results = [client.exec_prepared(b"add_item", [struct.pack("!i", item_id)], [1]) for item_id in range(3)]
        if errors := [result.error_message.decode().strip() for result in results if result.error_message]:
            return f"expected 3 executions to succeed, got {errors}"


run_case(check)
