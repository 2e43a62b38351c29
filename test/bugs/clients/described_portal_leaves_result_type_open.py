"""A named statement whose portal the client has described gives 0A000 after DDL changes its columns, as in PostgreSQL 17.

The client sends Flush between Describe and Execute, and reuses that description. The control omits the Flush.
"""

from cluster import IS_CONTROL, Cluster, run_case
from wire import FLUSH, SYNC, WireConnection, encode_bind, encode_describe, encode_execute, encode_parse, find_error


def check() -> str | None:
    with Cluster() as cluster:
        cluster.create_database("shop")
        migration = cluster.connect("shop")
        migration.execute("CREATE TABLE item (price int, stock int); INSERT INTO item VALUES (10, 20)")
        client = WireConnection(cluster.get_url("shop"))
        client.send(encode_parse("SELECT * FROM item", "items"), encode_bind(name="items"), encode_describe("P"), b"" if IS_CONTROL else FLUSH, encode_execute(), SYNC)
        assert ("D", "10", "20") in client.read_until()
        migration.execute("ALTER TABLE item DROP price, ADD label text DEFAULT 'new'")
        client.send(encode_bind(name="items"), encode_execute(), SYNC)
        messages = client.read_until()
        if (find_error(messages) or ())[:2] != ("E", "0A000"):
            return f"expected 0A000 for a statement described as (price int, stock int), got {messages}"


run_case(check)
