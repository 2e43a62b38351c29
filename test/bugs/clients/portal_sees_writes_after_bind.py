"""Promise: a portal of a SELECT returns the rows that its transaction saw at Bind.

asyncpg's `await connection.cursor(query)` sends only Bind. The transaction then deletes the rows, and fetches from the portal.
The control fetches one row before the DELETE.
"""
from cluster import Cluster, IS_CONTROL, run_case
from wire import SYNC, WireConnection, encode_bind, encode_execute, encode_parse


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        client = WireConnection(cluster.get_url("shop"))
        client.run_query("CREATE TABLE outbox (id int PRIMARY KEY); INSERT INTO outbox VALUES (1), (2), (3)")
        client.run_query("BEGIN")
        first_fetch = encode_execute("pending", 1) if IS_CONTROL else b""
        client.send(encode_parse("SELECT id FROM outbox ORDER BY id"), encode_bind(portal="pending"), first_fetch, SYNC)
        messages = client.read_until()
        client.run_query("DELETE FROM outbox")
        client.send(encode_execute("pending"), SYNC)
        ids = [message[1] for message in messages + client.read_until() if message[0] == "D"]
        if ids != ["1", "2", "3"]:
            return f"expected the portal to return the IDs 1, 2 and 3, got {ids}"


run_case(check)
