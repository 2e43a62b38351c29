"""Promise: DDL on other objects does not fail an autocommit read.

An autocommit SELECT streams 30 MB. After its first row, another connection creates an unrelated table.
The control creates no table.
"""
from cluster import Cluster, IS_CONTROL, run_case
from wire import WireConnection, encode_query, find_error

ROW_COUNT = 60_000


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop", 1)
        connection.execute("CREATE TABLE item (id int PRIMARY KEY, body text)")
        connection.execute(f"INSERT INTO item SELECT generate_series(1, {ROW_COUNT}), repeat('x', 500)")
        reader = WireConnection(cluster.get_url("shop"))
        reader.send(encode_query("SELECT * FROM item"))
        messages = reader.read_until("DE")
        if not IS_CONTROL:
            connection.execute("CREATE TABLE unrelated (id int)")
        messages += reader.read_until()
        row_count = sum(message[0] == "D" for message in messages)
        if row_count != ROW_COUNT:
            return f"expected {ROW_COUNT} rows, got {row_count} and {find_error(messages)}"


run_case(check)
