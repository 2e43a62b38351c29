"""An HTTP client that reads a large result at a steady rate for over a minute gets all of it (docs/sql.md, Limits).

The client reads 30 MB at 256 KiB/s. The control is a TCP client at the same rate.
"""
import http.client
import json
import time

from cluster import IS_CONTROL, Cluster, run_case
from wire import WireConnection, encode_query

ROW_COUNT, ROW_SIZE, BYTES_PER_SECOND, SLOW_READ_SECONDS = 3000, 10_000, 256 << 10, 70
QUERY = f"SELECT repeat('x', {ROW_SIZE}) FROM generate_series(1, {ROW_COUNT})"


def count_bytes(read_chunk):
    """Calls read_chunk, which returns a size, at BYTES_PER_SECOND for SLOW_READ_SECONDS, and then without delay until it returns 0."""
    start_time, total_size = time.monotonic(), 0
    while size := read_chunk():
        total_size += size
        if (elapsed := time.monotonic() - start_time) < SLOW_READ_SECONDS:
            time.sleep(max(0.0, total_size / BYTES_PER_SECOND - elapsed))
    return total_size


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        if IS_CONTROL:
            connection = WireConnection(cluster.get_url("shop"))
            connection.send(encode_query(QUERY))
            connection.read_until("T")
            expected_size = ROW_COUNT * ROW_SIZE
            size = count_bytes(lambda: len(message[1]) if (message := connection.read_message())[0] == "D" else 0)
        else:
            connection = http.client.HTTPConnection(cluster.info["admin_urls"][0].removeprefix("http://"), timeout=30)
            connection.request("POST", "/sql", json.dumps({"query": QUERY}), {"Neon-Connection-String": cluster.get_url("shop")})
            response = connection.getresponse()
            assert response.status == 200, response.read()
            expected_size = response.length
            size = count_bytes(lambda: len(response.read(ROW_SIZE)))
        if size < expected_size:
            return f"a client that read {BYTES_PER_SECOND >> 10} KiB/s got only {size} of {expected_size} bytes"


run_case(check)
