"""A database's COPY input must not take more of a query node's disk than the database's limits allow.

A database with the default request units and 16 MiB of storage may hold 80 MiB of uncommitted writes on a query node.
Its connections each send 200 MiB to an autocommit COPY that stores nothing, and stay open. CONTROL=1 runs COPY in a block.
"""
import os
import time

from cluster import IS_CONTROL, Cluster, run_case
from wire import WireConnection, encode_message, encode_query

MIB = 1 << 20
STORAGE_SIZE = 16 * MIB
CEILING = 4 * STORAGE_SIZE + 16 * MIB
CONNECTION_COUNT, INPUT_MIB_COUNT = 5, 200
CHUNK = encode_message(b"d", (b"x" * (MIB // 16 - 1) + b"\n") * 16)


def get_unlinked_file_size(pid):
    paths = [f"/proc/{pid}/fd/{name}" for name in os.listdir(f"/proc/{pid}/fd")]
    return sum(os.stat(path).st_size for path in paths if os.path.isfile(path) and os.readlink(path).endswith("(deleted)"))


def check():
    with Cluster() as cluster:
        cluster.create_database("shop", budget={"storage_bytes": STORAGE_SIZE})
        cluster.connect("shop").execute("CREATE TABLE lines (body text)")
        connections = []
        for _ in range(CONNECTION_COUNT):
            connection = WireConnection(cluster.get_url("shop"))
            connections.append(connection)
            if IS_CONTROL:
                connection.run_query("BEGIN")
            connection.send(encode_query("COPY lines FROM STDIN WHERE body = 'needle'"))
            if connection.read_until("GZ")[-1][0] == "G":
                for _ in range(INPUT_MIB_COUNT):
                    connection.send(CHUNK)
        time.sleep(2)
        size = sum(get_unlinked_file_size(node["pid"]) for node in cluster.get_nodes("query"))
        if size > CEILING:
            return f"the query node holds {size // MIB} MiB of temporary files for a database whose ceiling is {CEILING // MIB} MiB"


run_case(check)
