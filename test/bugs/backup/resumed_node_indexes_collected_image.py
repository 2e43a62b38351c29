"""A node that resumes from a pause longer than the restore window makes the times of a database unrestorable.

The node pauses just after it has written an optional base image. The others collect that archive, which no index has. The node then adds it to the
index. The restore window is 1 h, and the clocks are advanced.
The pause must begin within 50 ms of the archive's commit, so the bug may show intermittently. `backup restore` is unaffected.

Promise (docs/restore.md): a database can be restored to any moment of the restore window.

Cause: Uploader.writeBatch and recordUpload checked neither the age nor the existence of a jobImage's archive, and UpdateExtents has no condition on the cursor.
CONTROL=1 resumes the node at once.
"""
import datetime
import glob
import os
import signal
import time

from backup_helpers import wait_for_upload
from clock_offset import set_clock_offset
from cluster import Cluster, IS_CONTROL, run_case
from helpers import get_leader, wait_until_replicated

ROW_COUNT, HOUR_COUNT, PERIOD_SECONDS = 80, 3, 3700


def pause_after_image(cluster, store):
    """Returns the paused leader and the path of its archive."""
    def list_archives():
        return {path for path in glob.glob(f"{store}/clusters/*/archives/*") if not path.endswith(".tmp")}

    leader, earlier_paths, deadline = get_leader(cluster, "shop"), list_archives(), time.monotonic() + 180
    while not (paths := list_archives() - earlier_paths):
        assert time.monotonic() < deadline, "no base image within 180 s"
        time.sleep(0.001)
    # The batch with its record is written 50 ms after the archive.
    time.sleep(0.025)
    cluster.signal_node(leader, signal.SIGSTOP)
    return leader, paths.pop()


def check():
    with Cluster("--query-nodes", "1", "--storage-flag=--restore-window=1h", "--query-flag=--restore-window=1h", "--hot-ru-per-second", "1000000") as cluster:
        store = os.path.join(cluster.directory, "backup")
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id int PRIMARY KEY, body bytea)")
        for row_id in range(ROW_COUNT):
            connection.execute("INSERT INTO item VALUES (%s, %b)", [row_id, os.urandom(100_000)])
        wait_for_upload(cluster)
        leader, archive_path = pause_after_image(cluster, store)
        if not IS_CONTROL:
            for hours in range(1, HOUR_COUNT + 1):
                time.sleep(6)
                set_clock_offset([node["pid"] for node in cluster.get_nodes() if node is not leader], hours * PERIOD_SECONDS, is_realtime_only=False)
            time.sleep(6)
            print("the archive exists:", os.path.exists(archive_path))
            set_clock_offset([leader["pid"]], HOUR_COUNT * PERIOD_SECONDS, is_realtime_only=False)
        cluster.signal_node(leader, signal.SIGCONT)
        time.sleep(3)
        offset_seconds = 0 if IS_CONTROL else HOUR_COUNT * PERIOD_SECONDS - 600
        restore_time = datetime.datetime.fromtimestamp(time.time() + offset_seconds, datetime.timezone.utc)
        source = {"database": "shop", "timestamp": restore_time.isoformat()}
        for attempt in range(3):
            status, body = cluster.call_admin("POST", "/v1/databases", {"name": "copy", "source": source})
            if status == 201:
                return None
            print(attempt, status, body)
            time.sleep(10)
        return f"a clone at a time in the restore window gets {status}: {body['detail']}"


run_case(check)
