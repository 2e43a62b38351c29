"""Expected: a corrupt block that no replica can repair does not delay a neighbor's sustained bulk writes.

The only storage node has one flipped bit in a row of `app`. The compaction that waits for the block covers all keys of the small node, so the
new data collects in level 0, and some updates of `neighbor` take 1 s. CONTROL=1 flips no bit.
"""
import time

from cluster import Cluster, IS_CONTROL, run_case
from corruption import corrupt_row, create_notes
from helpers import stop_node

WARMUP_SECONDS, DURATION_SECONDS, MAX_DELAYED_COUNT = 15, 75, 3


def check():
    with Cluster("--node-memory", "256MiB", "--storage-nodes", "1", "--query-nodes", "1") as cluster:
        bodies, node = create_notes(cluster, "app"), cluster.get_nodes("storage")[0]
        create_notes(cluster, "neighbor")
        stop_node(cluster, node)
        if not IS_CONTROL:
            corrupt_row(node, bodies[500])
        cluster.restart_node(node)
        app, neighbor, delayed_count, first_time = cluster.connect("app"), cluster.connect("neighbor"), 0, time.monotonic()
        while time.monotonic() - first_time < DURATION_SECONDS:
            app.execute("UPDATE note SET body = reverse(body) WHERE id IN (1, 999)")
            start_time = time.monotonic()
            neighbor.execute("UPDATE note SET body = reverse(body)")
            delayed_count += start_time - first_time > WARMUP_SECONDS and time.monotonic() - start_time > 0.9
            if delayed_count > MAX_DELAYED_COUNT:
                return f"{delayed_count} updates of 1 MB took over 0.9 s within {time.monotonic() - first_time:.0f} s"


run_case(check)
