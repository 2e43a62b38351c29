"""Promise: a statement accepts a binary argument of the type that Describe has just reported (S5).

An INSERT is described before and after its column is widened from integer to bigint. PostgreSQL reports integer both
times. The control omits the first description.
"""
import struct

from cluster import IS_CONTROL, Cluster, run_case

FORMATS_BY_OID = {20: "!q", 23: "!i"}


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        migration, application = cluster.connect("shop"), cluster.connect("shop")
        migration.execute("CREATE TABLE item (id int PRIMARY KEY)")
        client = application.pgconn
        client.prepare(b"add_item", b"INSERT INTO item VALUES ($1)")
        if not IS_CONTROL:
            client.describe_prepared(b"add_item")
        migration.execute("ALTER TABLE item ALTER id TYPE bigint")
        oid = client.describe_prepared(b"add_item").param_type(0)
        result = client.exec_prepared(b"add_item", [struct.pack(FORMATS_BY_OID[oid], 7)], [1])
        if result.error_message:
            return f"expected an argument of the described type {oid} to be accepted, got {result.error_message.decode().strip()}"


run_case(check)
