"""Deleted large rows leave the disk, also if they are among many small rows.

One row in 31 has an attachment of 9 kB. The app deletes those rows, and the node then has only a neighbor's insert per second. After
14 minutes the history has expired, and the table files must have at most a quarter of the deleted bytes. Takes 16 minutes.

Promise: docs/budgets.md, Storage and Full disks: deleted rows leave the disk after about 12 minutes, so deleting data relieves a
full disk, and docs/replication.md, Reclaiming space (a quiet node compacts the spans of which over an eighth is deleted).

With CONTROL=1 the table has no small rows.
"""
import contextlib
import glob
import os
import time

from cluster import Cluster, IS_CONTROL, run_case

ATTACHMENT_COUNT, BATCH_ATTACHMENT_COUNT, ID_STEP, ATTACHMENT_BYTES = 24_000, 200, 100, 8800
RANDOM_BODY = "(SELECT string_agg(encode(sha256((id || ':' || part)::bytea), 'base64'), '') FROM generate_series(1, 200) part)"
RECLAIM_TIMEOUT_SECONDS = 840


def get_table_mib(cluster):
    total_bytes = 0
    for path in glob.glob(cluster.get_nodes("storage")[0]["data_dir"] + "/store/engine/*.sst"):
        with contextlib.suppress(FileNotFoundError):
            total_bytes += os.path.getsize(path)
    return total_bytes >> 20


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1", "--node-memory", "512MiB") as cluster:
        for name in ("shop", "neighbor"):
            cluster.create_database(name)
        connection, neighbor = cluster.connect("shop"), cluster.connect("neighbor")
        neighbor.execute("CREATE TABLE event (id serial PRIMARY KEY)")
        connection.execute("CREATE TABLE message (id int PRIMARY KEY, attachment text)")
        id_batches = [(first_id, first_id + BATCH_ATTACHMENT_COUNT * ID_STEP - 1) for first_id in range(0, ATTACHMENT_COUNT * ID_STEP, BATCH_ATTACHMENT_COUNT * ID_STEP)]
        for first_id, last_id in id_batches:
            connection.execute(f"INSERT INTO message SELECT id, CASE WHEN id % {ID_STEP} = 0 THEN {RANDOM_BODY} END FROM generate_series({first_id}, {last_id}) id "
                               f"WHERE id % {ID_STEP} <= {0 if IS_CONTROL else 30}")
        time.sleep(45)  # The compactions of the load end.
        for first_id, last_id in id_batches:
            connection.execute(f"DELETE FROM message WHERE id BETWEEN {first_id} AND {last_id} AND attachment IS NOT NULL")
        deleted_mib, deadline = ATTACHMENT_COUNT * ATTACHMENT_BYTES >> 20, time.monotonic() + RECLAIM_TIMEOUT_SECONDS
        while (table_mib := get_table_mib(cluster)) > deleted_mib / 4 and time.monotonic() < deadline:
            neighbor.execute("INSERT INTO event DEFAULT VALUES")
            time.sleep(1)
        if table_mib > deleted_mib / 4:
            storage_mib = cluster.call_admin("GET", "/v1/databases/shop/ranges")[1]["ranges"][0]["size_bytes"] >> 20
            return f"{RECLAIM_TIMEOUT_SECONDS} s after the deletion of {deleted_mib} MiB, the table files have {table_mib} MiB, and the range has {storage_mib} MiB"
        return None


run_case(check)
