"""After `backup restore` of a database with thousands of snapshots, `range recover` keeps its neighbors unavailable for a time that is quadratic in their number.

docs/restore.md allows 10,000. With that many, the recovery takes 15 s with short labels, and `backup verify` 70 s with labels of 256 bytes.
Without the import, each takes about a second. The storage nodes' background verification runs the same code.

Cause: listExtents calls storedDatabase.usesImport for each imported extent, and each call decodes and merges all snapshots.
CONTROL=1 leaves out the `backup restore`, so that the snapshots are not imported.
"""
import concurrent.futures
import os
import subprocess
import time

from backup_helpers import run_restore, wait_for_upload
from cluster import BALTRADB, BASE_PORT, IS_CONTROL, Cluster, run_case
from helpers import wait_until_replicated
from operator_steps import wait_until_leaderless

SNAPSHOT_COUNT, MAX_RECOVERY_SECONDS = 5_000, 6


def check_recovery(cluster):
    wait_until_replicated(cluster)
    wait_for_upload(cluster)
    for node in cluster.get_nodes("storage")[1:]:
        cluster.kill_node(node)
    wait_until_leaderless(cluster)
    time.sleep(5)
    try:
        command = [BALTRADB, "range", "recover", "--accept-data-loss", "--data-dir", cluster.directory]
        subprocess.run(command, check=True, timeout=MAX_RECOVERY_SECONDS)
    except subprocess.TimeoutExpired:
        return f"`range recover` still runs after {MAX_RECOVERY_SECONDS} s"
    return None


def check():
    with Cluster("--query-nodes", "1") as source:
        source.create_database("shop")
        with concurrent.futures.ThreadPoolExecutor(200) as pool:
            statuses = pool.map(lambda _: source.call_admin("POST", "/v1/databases/shop/snapshots", {"label": "x" * 256})[0], range(SNAPSHOT_COUNT))
        assert set(statuses) == {201}
        if IS_CONTROL:
            return check_recovery(source)
        source.kill_all()
        with Cluster("--query-nodes", "1", base_port=BASE_PORT + 100) as target:
            status, _, message = run_restore(target, os.path.join(source.directory, "backup"))
            assert status == 0, message
            return check_recovery(target)


run_case(check)
