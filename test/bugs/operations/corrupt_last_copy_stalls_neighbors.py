"""Expected: a corrupt block that no replica can repair affects only the databases that have rows in it.

The only storage node has one flipped bit in a row of `app`. Its compactions then fail, so it delays the bulk writes of `neighbor` by 1 s
each and never reclaims their space. CONTROL=1 flips no bit.
"""
import statistics
import time

from cluster import Cluster, IS_CONTROL, run_case
from corruption import corrupt_row, create_notes
from helpers import stop_node


def check():
    with Cluster("--node-memory", "256MiB", "--storage-nodes", "1", "--query-nodes", "1") as cluster:
        bodies, node = create_notes(cluster, "app"), cluster.get_nodes("storage")[0]
        create_notes(cluster, "neighbor")
        stop_node(cluster, node)
        if not IS_CONTROL:
            corrupt_row(node, bodies[500])
        cluster.restart_node(node)
        app, neighbor, latencies = cluster.connect("app"), cluster.connect("neighbor"), []
        for _ in range(100):
            app.execute("UPDATE note SET body = reverse(body) WHERE id IN (1, 999)")
            start_time = time.monotonic()
            neighbor.execute("UPDATE note SET body = reverse(body)")
            latencies.append(time.monotonic() - start_time)
            if len(latencies) >= 10 and (latency := statistics.median(latencies[-10:])) > 0.7:
                return f"after {len(latencies)} updates of 1 MB, the neighbor's median latency is {latency:.2f} s"


run_case(check)
