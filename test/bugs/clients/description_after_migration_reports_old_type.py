"""Promises S3 and S5: a statement that is prepared during a migration has the parameter types of the new schema.

A client prepares an INSERT, describes its portal and sends Flush while a date column becomes timestamp. The INSERT waits and
succeeds. The first Describe of the statement, after the migration, reports date. PostgreSQL 17 reports timestamp. A client that
formats its text argument for the described type then stores midnight without an error. CONTROL=1 omits Flush.
"""
import datetime
import struct

from cluster import IS_CONTROL, Cluster, run_case
from wire import FLUSH, SYNC, WireConnection, encode_bind, encode_describe, encode_execute, encode_parse, find_error

FORMATS_BY_OID = {1082: "%Y-%m-%d", 1114: "%Y-%m-%d %H:%M:%S"}
EVENT_TIME = datetime.datetime.fromisoformat("2020-01-01 10:30:00")


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        migration = cluster.connect("shop")
        migration.execute("CREATE TABLE event (created_at date)")
        migration.execute("BEGIN; ALTER TABLE event ALTER created_at TYPE timestamp")
        client = WireConnection(cluster.get_url("shop"))
        client.send(encode_parse("INSERT INTO event VALUES ($1)", "add_event"), encode_bind([None], "add_event"),
                    encode_describe("P"), b"" if IS_CONTROL else FLUSH, encode_execute(), SYNC)
        migration.execute("SELECT pg_sleep(0.5); COMMIT")
        if error := find_error(client.read_until()):
            raise RuntimeError(f"the first execution failed: {error}")
        client.send(encode_describe("S", "add_event"), SYNC)
        _, oid = struct.unpack("!hI", client.read_until()[0][1].encode("latin-1"))
        client.send(encode_bind([EVENT_TIME.strftime(FORMATS_BY_OID[oid])], "add_event"), encode_execute(), SYNC)
        if error := find_error(client.read_until()):
            raise RuntimeError(f"the second execution failed: {error}")
        if (stored := migration.execute("SELECT max(created_at) FROM event").fetchone()[0]) != EVENT_TIME:
            return f"expected parameter type 1114 and value {EVENT_TIME}, got {oid} and {stored}"


run_case(check)
