"""`backup restore` omits a live database, and exits with 1, if its name was deleted before its creation on a leader whose clock was 30 s ahead.

An app that provisions by "DELETE, then POST" gets 404 and 201. The clock is then corrected, or another node leads. Unless the database is changed after
the tombstone's date, every restore of the fleet says that the cluster "has deleted this name", until --ignore-deletions-in names the cluster itself.

Promise: docs/guarantees.md: no promise assumes synchronized clocks. docs/backup.md, Clocks, uses wall time only for other clusters' deletions.
Cause, as read in the code: the tombstone of an absent name has the ID 0, so tombstone.followsLostDatabase in internal/backup/tombstones.go orders it with the
same cluster's database by wall time alone, with a margin of 10 s, although no range recovery has run.
The script offsets the storage nodes' CLOCK_REALTIME during the DELETE. CONTROL=1 leaves their clocks right.
"""
import tempfile
import time

from backup_helpers import get_restorable_time, run_restore
from clock_offset import set_clock_offset
from cluster import IS_CONTROL, Cluster, run_case, wait_until

SKEW_SECONDS = 30


def check():
    with tempfile.TemporaryDirectory(prefix="baltradb-case-") as store:
        with Cluster("--query-nodes", "1", "--backup-url", store) as cluster:
            storage_pids = [node["pid"] for node in cluster.get_nodes("storage")]
            wait_until(lambda: get_restorable_time(cluster), 60, "restorable_through")
            set_clock_offset(storage_pids, 0 if IS_CONTROL else SKEW_SECONDS)
            assert cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 404
            set_clock_offset(storage_pids, 0)
            cluster.create_database("shop")
            cluster.connect("shop").execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
            commit_time = time.time()
            wait_until(lambda: get_restorable_time(cluster) > commit_time, 60, "the upload of the commit")
        with Cluster("--query-nodes", "1") as cluster:
            exit_status, report, _ = run_restore(cluster, store)
            if exit_status != 0:
                return f"`backup restore` exits with {exit_status}: {report['failures']}"
            assert cluster.connect("shop").execute("TABLE item").fetchall() == [(1,)]
            return None


run_case(check)
