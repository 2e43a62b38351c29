"""Empty WebSocket frames between messages of 8 kB do not delay a neighbor's point read (docs/guarantees.md, 4).

A database with a budget of 100 RU/s sends 2,600 empty frames after each CopyData message. CONTROL=1 omits the empty frames.
"""
from cluster import IS_CONTROL, Cluster, run_case
from neighbor_latency import check_neighbor_latency
from websocket_steps import encode_frame, open_websocket, repeat_frames
from wire import encode_message

FRAMES = (encode_frame(encode_message(b"d", bytes(7995))) + encode_frame(b"") * (0 if IS_CONTROL else 2600)) * 20


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop", budget={"ru_per_second": 100, "burst_ru": 1000})
        return check_neighbor_latency(cluster, repeat_frames, lambda: [open_websocket(cluster), FRAMES], max_median_latency=0.05)


run_case(check)
