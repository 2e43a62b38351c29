"""With 8 s of skew between two storage nodes, `backup restore --timestamp` returns a prefix of the commits.

Promise (docs/guarantees.md: 2; docs/backup.md: Clocks): a wrong clock only "shifts which prefix of the commits a timestamp selects".

One leader uploads a commit. The leadership moves to a node whose clock is 8 s late, which uploads the next. The timestamp lies between
the two commits' dates.

The script offsets that node's CLOCK_REALTIME. CONTROL=1 leaves its clock right.
"""
import tempfile
import time

from backup_helpers import get_timestamp, run_restore, wait_for_upload
from clock_offset import set_clock_offset
from cluster import Cluster, IS_CONTROL, run_case
from helpers import get_leader, transfer_leadership, wait_until_replicated

SKEW_SECONDS = 8


def check():
    with tempfile.TemporaryDirectory(prefix="baltradb-case-") as store:
        with Cluster("--query-nodes", "1", "--backup-url", store) as cluster:
            cluster.create_database("shop")
            connection = cluster.connect("shop")
            connection.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
            wait_until_replicated(cluster, min_range_count=1)
            time.sleep(SKEW_SECONDS + 2)
            late_node = next(node for node in cluster.get_nodes("storage") if node is not get_leader(cluster, "shop"))
            set_clock_offset([late_node["pid"]], 0 if IS_CONTROL else -SKEW_SECONDS)
            timestamp = get_timestamp()
            connection.execute("INSERT INTO item VALUES (2)")
            assert cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201
            transfer_leadership(cluster, "shop", late_node)
            connection.execute("INSERT INTO item VALUES (3)")
            wait_for_upload(cluster)
            cluster.create_database("copy", source={"database": "shop", "timestamp": timestamp})
        with Cluster("--query-nodes", "1") as cluster:
            exit_status, report, _ = run_restore(cluster, store, "--database", "shop", "--timestamp", timestamp)
            if exit_status != 0:
                return f"the cluster could clone that time, but `backup restore --timestamp` exited with {exit_status}: {report['failures']}"
            assert cluster.connect("shop").execute("TABLE item").fetchall() in ([(1,)], [(1,), (2,)], [(1,), (2,), (3,)])


run_case(check)
