"""Empty WebSocket frames from connections that have not logged in do not delay a neighbor's point read (docs/guarantees.md, 4).

CONTROL=1 logs in, and puts a Flush message into each frame.
"""
from cluster import IS_CONTROL, Cluster, run_case
from neighbor_latency import check_neighbor_latency
from websocket_steps import encode_frame, open_websocket, repeat_frames
from wire import FLUSH

FRAMES = encode_frame(FLUSH if IS_CONTROL else b"") * 20000


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop", budget={"ru_per_second": 100, "burst_ru": 1000})
        return check_neighbor_latency(cluster, repeat_frames, lambda: [open_websocket(cluster, logs_in=IS_CONTROL), FRAMES], max_median_latency=0.03)


run_case(check)
