"""After `backup set-store --abandon-former`, a deletion on a leader whose clock is 2 minutes late makes `backup restore` exit with 1.

The report doubts the cluster's own acknowledged deletion, and suggests --ignore-deletions-in with that cluster's ID. No rollback or recovery has run.

Promise: docs/guarantees.md: no promise assumes synchronized clocks, and a restore of the fleet omits a deleted database.
Cause, as read in the code: judgeTombstone in internal/backup/tombstones.go compared the tombstone's wall time with getLastRestartTime, which
can be the creation time of the store's identity, without a margin.
The script offsets the storage nodes' CLOCK_REALTIME. CONTROL=1 leaves their clocks right.
"""
import tempfile
import time

from backup_helpers import get_restorable_time, run_restore, wait_for_upload
from clock_offset import set_clock_offset
from cluster import IS_CONTROL, Cluster, run_case, wait_until
from store_change import set_store

SKEW_SECONDS = 120


def check():
    with tempfile.TemporaryDirectory(prefix="baltradb-case-") as former_store, tempfile.TemporaryDirectory(prefix="baltradb-case-") as store:
        with Cluster("--query-nodes", "1", "--backup-url", former_store) as cluster:
            cluster.create_database("shop")
            cluster.connect("shop").execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
            wait_for_upload(cluster)
            wait_until(lambda: get_restorable_time(cluster), 60, "restorable_through")
            set_store(cluster, store, "--abandon-former")
            time.sleep(6)
            wait_until(lambda: get_restorable_time(cluster), 60, "restorable_through in the new store")
            set_clock_offset([node["pid"] for node in cluster.get_nodes("storage")], 0 if IS_CONTROL else -SKEW_SECONDS)
            assert cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 204
        with Cluster("--query-nodes", "1") as cluster:
            exit_status, report, _ = run_restore(cluster, store)
            assert cluster.call_admin("GET", "/v1/databases/shop")[0] == 404
            return f"`backup restore` exits with {exit_status}: {report['failures']}" if exit_status else None


run_case(check)
