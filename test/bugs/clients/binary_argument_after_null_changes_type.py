"""Promise S5: a binary argument is read as the type that its statement had, or is refused.

An UPDATE runs with a binary bigint. After its column has become float8, a pipeline runs it with NULL and then with that bigint.
CONTROL=1 omits the execution with NULL.
"""
import struct

from cluster import IS_CONTROL, Cluster, run_case
from wire import SYNC, WireConnection, encode_bind, encode_execute, encode_message, encode_parse, find_error


def check():
    binary_execution = encode_message(b"B", b"\0set_amount\0" + struct.pack("!hhhiqh", 1, 1, 1, 8, 7, 0)) + encode_execute() + SYNC
    null_execution = b"" if IS_CONTROL else encode_bind([None], "set_amount") + encode_execute()
    with Cluster() as cluster:
        cluster.create_database("shop")
        migration = cluster.connect("shop")
        migration.execute("CREATE TABLE item (id int PRIMARY KEY, amount bigint); INSERT INTO item VALUES (1, 0)")
        client = WireConnection(cluster.get_url("shop"))
        client.send(encode_parse("UPDATE item SET amount = $1", "set_amount"), binary_execution)
        assert not find_error(client.read_until())
        migration.execute("ALTER TABLE item ALTER amount TYPE float8")
        client.send(encode_parse("UPDATE item SET amount = 7"), encode_bind([]), encode_execute(), null_execution, binary_execution)
        print("error:", find_error(client.read_until()))
        if (amount := migration.execute("SELECT amount FROM item").fetchone()[0]) != 7:
            return f"expected the stored amount 7, got {amount}"


run_case(check)
