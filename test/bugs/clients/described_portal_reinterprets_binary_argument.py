"""Promise: a binary argument keeps its described type, or the statement gets 0A000 (S5, docs/sql.md).

The client sends Bind, Describe (portal), Flush, Execute and Sync, with a binary integer that the server has described as
integer. The column then becomes real. The first execution gets 0A000, and the next reads the integer's bytes as a real.
The control omits Flush.
"""
import struct

from cluster import IS_CONTROL, Cluster, run_case
from wire import FLUSH, SYNC, WireConnection, encode_describe, encode_execute, encode_message, encode_parse, find_error


def check():
    bind = encode_message(b"B", b"\0set_price\0" + struct.pack("!hhhiih", 1, 1, 1, 4, 7, 0))
    execution = bind + encode_describe("P") + (b"" if IS_CONTROL else FLUSH) + encode_execute() + SYNC
    with Cluster() as cluster:
        cluster.create_database("shop")
        migration = cluster.connect("shop")
        migration.execute("CREATE TABLE item (id int PRIMARY KEY, price int); INSERT INTO item VALUES (1, 0)")
        client = WireConnection(cluster.get_url("shop"))
        client.send(encode_parse("UPDATE item SET price = $1 RETURNING price", "set_price"), execution, encode_describe("S", "set_price"), SYNC)
        if error := find_error(client.read_until() + client.read_until()):
            raise RuntimeError(f"the first execution failed: {error}")
        migration.execute("ALTER TABLE item ALTER price TYPE real")
        for _ in range(2):
            client.send(execution)
            client.read_until()
        if (price := migration.execute("SELECT price FROM item").fetchone()[0]) != 7:
            return f"expected price 7, got {price}"


run_case(check)
