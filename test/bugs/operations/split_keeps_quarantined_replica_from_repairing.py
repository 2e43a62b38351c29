"""After a split, a quarantined replica still supplies its valid keys, so two replicas with different corrupt rows repair each other.

docs/replication.md, Corrupt tables: "another replica sends its copy of those keys, even if other blocks of its replica are corrupt or quarantined".

One node is quarantined for a corrupt large row, and a nearly full disk delays its snapshot. The range splits. The third node fails, and the leader
gets a corrupt block with another row, which must become readable. CONTROL=1 omits the split.
"""
import base64
import contextlib
import glob
import os
import shutil
import time

import psycopg

from cluster import IS_CONTROL, Cluster, run_case, wait_until
from helpers import get_status, list_ranges, stop_node, wait_until_replicated
from loop_disks import create_cluster_directory, enter_mount_namespace

ROW_COUNT, LARGE_ROW_ID, SMALL_ROW_ID, DISK_MIB, FREE_MIB, REPAIR_SECONDS = 2000, 1500, 100, 1024, 110, 40


def restart_with_corrupt_row(cluster, node, body):
    stop_node(cluster, node)
    match_count = 0
    for path in glob.glob(node["data_dir"] + "/store/engine/*.sst"):
        with open(path, "r+b") as table_file:
            # The keys of rows start with d, unlike those of the change log.
            if (offset := (content := table_file.read()).find(body[500:520].encode())) >= 0 and b"d\0\0\0" in content[:1000]:
                match_count += os.pwrite(table_file.fileno(), bytes([content[offset] ^ 1]), offset)
    assert match_count > 0, "no table holds the row"
    with contextlib.suppress(FileNotFoundError):
        os.remove(node["data_dir"] + "/store/scrub-progress")  # The next daily pass starts now.
    cluster.restart_node(node)


def check():
    with create_cluster_directory(DISK_MIB) as directory, Cluster("--query-nodes", "1", directory=directory) as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("app")
        connection, (leader, quarantined_node, failed_node) = cluster.connect("app"), cluster.get_nodes("storage")
        bodies = [base64.b64encode(os.urandom(1_500_000 if row_id == LARGE_ROW_ID else 750)).decode() for row_id in range(ROW_COUNT)]
        connection.execute("CREATE TABLE note (id int PRIMARY KEY, body text)")
        connection.cursor().executemany("INSERT INTO note VALUES (%s, %s)", enumerate(bodies))
        time.sleep(1)
        filler_path = quarantined_node["data_dir"] + "/other-data"
        with open(filler_path, "wb") as filler_file:
            os.posix_fallocate(filler_file.fileno(), 0, shutil.disk_usage(quarantined_node["data_dir"]).free - (FREE_MIB << 20))
        restart_with_corrupt_row(cluster, quarantined_node, bodies[LARGE_ROW_ID])
        wait_until(lambda: get_status(cluster)["corrupt_replica_count"], 40, "the detection of the corrupt row")
        time.sleep(4)
        if not IS_CONTROL:
            range_count = len(list_ranges(cluster))
            assert cluster.call_admin("POST", "/v1/databases/app/isolate")[0] < 300
            assert len(list_ranges(cluster)) > range_count
            time.sleep(1)
        cluster.kill_node(failed_node)
        restart_with_corrupt_row(cluster, leader, bodies[SMALL_ROW_ID])
        os.remove(filler_path)
        deadline = time.monotonic() + REPAIR_SECONDS
        while time.monotonic() < deadline:
            with contextlib.suppress(psycopg.OperationalError):
                assert cluster.connect("app").execute("SELECT body FROM note WHERE id = %s", [SMALL_ROW_ID]).fetchone()[0] == bodies[SMALL_ROW_ID]
                return None
        return f"a row that one of two running replicas has intact is unreadable after {REPAIR_SECONDS} s: {get_status(cluster)}"


enter_mount_namespace()
run_case(check)
