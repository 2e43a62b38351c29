"""`backup verify` reports an intact store as incomplete, and exits with 1, while the hourly collection deletes expired manifest logs.

docs/backup.md says that `incomplete` means that a part of the manifest is missing. The next verification passes.

Likely cause: segmentCursor.readSegment takes a segment for lost once deleteLog has also deleted its empty replacement. verifySlice confirms a gap
with one more listing, but reports any gap of that one, such as the next deleted log. CONTROL=1 verifies between the collections.
"""
import concurrent.futures
import os
import subprocess
import time

from clock_offset import COLLECTION_PERIOD_SECONDS, advance_all_clocks
from cluster import BALTRADB, IS_CONTROL, Cluster, run_case

START_COUNT, HOUR_COUNT, VERIFIER_COUNT, DATABASE_COUNT = 6, 5, 4, 12


def verify_repeatedly(cluster):
    """Returns the first `incomplete` line of a manifest segment within 3 s, or None."""
    deadline = time.monotonic() + 3
    while time.monotonic() < deadline:
        command = [BALTRADB, "backup", "verify", "--backup-url", os.path.join(cluster.directory, "backup")]
        for line in subprocess.run(command, capture_output=True, text=True, timeout=60).stdout.splitlines():
            if line.startswith("incomplete") and "segment" in line:
                return line
    return None


def check():
    flags = ("--storage-nodes", "5", "--storage-flag=--restore-window=1h", "--query-flag=--restore-window=1h")
    with Cluster(*flags) as cluster, concurrent.futures.ThreadPoolExecutor(VERIFIER_COUNT) as pool:
        # Each start of a node begins new logs, which all expire in the same hour.
        for start_index in range(START_COUNT):
            for index in range(DATABASE_COUNT):
                cluster.create_database(f"shop{start_index}_{index}")
                assert cluster.call_admin("POST", f"/v1/databases/shop{start_index}_{index}/snapshots", {})[0] == 201
            cluster.kill_all()
            cluster.start()
        for hour in range(1, HOUR_COUNT + 1):
            advance_all_clocks(cluster, hour * COLLECTION_PERIOD_SECONDS)
            if IS_CONTROL:
                time.sleep(3)
            for line in pool.map(verify_repeatedly, [cluster] * VERIFIER_COUNT):
                if line:
                    return f"in hour {hour}, `backup verify` of an untouched store prints: {line}"
    return None


run_case(check)
