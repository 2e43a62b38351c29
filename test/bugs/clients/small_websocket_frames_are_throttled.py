"""A logged-in client's WebSocket frames of one byte are not read at the 1 KiB/s of empty and control frames (docs/sql.md, Connection admission).

CONTROL=1 sends frames of five bytes.
"""
import time

from cluster import IS_CONTROL, Cluster, run_case
from websocket_steps import READY_FOR_QUERY, encode_frame, open_websocket, read_until
from wire import encode_query

PAYLOAD_SIZE, MAX_DURATION = 5 if IS_CONTROL else 1, 5


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        transport = open_websocket(cluster)
        query, start_time = encode_query(f"SELECT length('{'x' * 10_000}')"), time.monotonic()
        transport.sendall(b"".join(encode_frame(query[offset:offset + PAYLOAD_SIZE]) for offset in range(0, len(query), PAYLOAD_SIZE)))
        read_until(transport, READY_FOR_QUERY)
        if (duration := time.monotonic() - start_time) > MAX_DURATION:
            return f"a query of {len(query)} bytes with PAYLOAD_SIZE {PAYLOAD_SIZE} took {duration:.0f} s, expected at most {MAX_DURATION} s"


run_case(check)
