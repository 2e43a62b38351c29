"""Promise S3: a writer that arrives during a migration waits for it.

A client prepares a named INSERT ... RETURNING * with a declared integer parameter, binds a binary argument, describes its portal
and sends Flush while ADD COLUMN is open. No parameter type changes. That execution and all later ones get 0A000. In b39b07c8
and b8828e1 the later ones succeed, as in PostgreSQL 17. CONTROL=1 sends the argument as text.
"""
import struct

from cluster import IS_CONTROL, Cluster, run_case
from wire import FLUSH, SYNC, WireConnection, encode_bind, encode_describe, encode_execute, encode_message, encode_parse, find_error

INT4_OID = 23


def check():
    binary_bind = encode_message(b"B", b"\0insert_item\0" + struct.pack("!hhhiih", 1, 1, 1, 4, 7, 0))
    bind = encode_bind([7], "insert_item") if IS_CONTROL else binary_bind
    with Cluster() as cluster:
        cluster.create_database("shop")
        migration = cluster.connect("shop")
        migration.execute("CREATE TABLE item (id int)")
        migration.execute("BEGIN; ALTER TABLE item ADD note text")
        client = WireConnection(cluster.get_url("shop"))
        client.send(encode_parse("INSERT INTO item (id) VALUES ($1) RETURNING *", "insert_item", [INT4_OID]), bind,
                    encode_describe("P"), FLUSH, encode_execute(), SYNC)
        migration.execute("SELECT pg_sleep(0.5); COMMIT")
        print("first execution:", find_error(client.read_until()))
        errors = []
        for _ in range(3):
            client.send(bind, encode_describe("P"), encode_execute(), SYNC)
            if error := find_error(client.read_until()):
                errors.append(error[1])
        if errors:
            return f"3 executions after the migration got {errors}, expected no error"


run_case(check)
