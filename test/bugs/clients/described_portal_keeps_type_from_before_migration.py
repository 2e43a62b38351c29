"""Promise S3: a writer that arrives during a migration waits for it.

A client prepares INSERT ... RETURNING with an undeclared parameter, binds a binary bigint, describes its portal and sends Flush
while the column is widened from integer to bigint. The client has never been told the type integer, yet all executions after
the migration fail. CONTROL=1 omits Flush.
"""
import struct

from cluster import IS_CONTROL, Cluster, run_case
from wire import FLUSH, SYNC, WireConnection, encode_describe, encode_execute, encode_message, encode_parse, find_error


def check():
    bind = encode_message(b"B", b"\0insert_item\0" + struct.pack("!hhhiqh", 1, 1, 1, 8, 7, 0))
    execution = bind + encode_describe("P") + (b"" if IS_CONTROL else FLUSH) + encode_execute() + SYNC
    with Cluster() as cluster:
        cluster.create_database("shop")
        migration = cluster.connect("shop")
        migration.execute("CREATE TABLE item (id int)")
        migration.execute("BEGIN; ALTER TABLE item ALTER id TYPE bigint")
        client = WireConnection(cluster.get_url("shop"))
        client.send(encode_parse("INSERT INTO item VALUES ($1) RETURNING id", "insert_item"), execution)
        migration.execute("SELECT pg_sleep(0.5); COMMIT")
        print("first execution:", find_error(client.read_until()))
        errors = []
        for _ in range(3):
            client.send(execution)
            if error := find_error(client.read_until()):
                errors.append(error[1])
        if errors:
            return f"3 executions after the migration got {errors}, expected no error"


run_case(check)
