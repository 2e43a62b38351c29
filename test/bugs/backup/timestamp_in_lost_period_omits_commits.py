"""Promise (docs/restore.md): a clone at a timestamp has the commits that were acknowledged before it.

`range recover` loses a commit. A clone at a time after that commit must have it or be refused, and earlier and later times must work.
`backup restore --timestamp` must still return the commit. CONTROL=1 loses no commit.
"""
import os

from backup_helpers import get_timestamp, run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case, wait_until
from operator_steps import recover_unavailable_ranges, wait_until_leaderless, wait_until_replicated


def list_ids(cluster, name):
    return [row[0] for row in cluster.connect(name).execute("SELECT id FROM item ORDER BY id")]


def check():
    with Cluster("--query-nodes", "1", "--ranges-per-node=-1") as cluster:
        def create_snapshot():
            wait_until(lambda: cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201, 60, "snapshot")

        def insert_row(row_id):
            """Returns a time after the commit, once the backup has it."""
            cluster.connect("shop").execute(f"INSERT INTO item VALUES ({row_id})")
            timestamp = get_timestamp()
            create_snapshot()
            return timestamp

        def clone_database(name, timestamp):
            """Returns the IDs in the clone, or "gap"."""
            try:
                cluster.create_database(name, source={"database": "shop", "timestamp": timestamp})
            except RuntimeError as error:
                if "the backup has a gap" in str(error):
                    return "gap"
                raise
            return list_ids(cluster, name)

        wait_until_replicated(cluster)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE item (id int PRIMARY KEY)")
        earlier_time = insert_row(1)
        wait_for_upload(cluster)
        if not IS_CONTROL:
            cluster.kill_node(survivor)
        lost_time = insert_row(2)
        for node in lost_nodes:
            cluster.kill_node(node)
        if not IS_CONTROL:
            cluster.restart_node(survivor)
        wait_until_leaderless(cluster)
        recover_unavailable_ranges(cluster, skips_restore=True)
        create_snapshot()
        later_time = insert_row(3)
        results = [clone_database(f"clone{index}", timestamp) for index, timestamp in enumerate([earlier_time, lost_time, later_time])]
        if results[0] != [1] or results[1] not in ([1, 2], "gap") or results[2] != list_ids(cluster, "shop"):
            return f"the clones after the inserts of 1, 2 and 3 have {results}"
        cluster.kill_all()
        store = os.path.join(cluster.directory, "backup")
        with Cluster("--query-nodes", "1", "--backup-url", store) as new_cluster:
            result = run_restore(new_cluster, store, "--database", "shop", "--timestamp", lost_time)
            if result[0] != 0 or list_ids(new_cluster, "shop") != [1, 2]:
                return f"`backup restore --timestamp` did not return the lost commit: {result}"


run_case(check)
