"""Promise (docs/operations.md): after `range recover`, "`backup restore --timestamp` into another cluster returns the lost commits that were uploaded".

The survivor stops with an unsaved change, as in any database that is being written. One more commit is acknowledged and uploaded, and then lost by
`range recover`. The app writes again. `backup restore --timestamp` at a time after the lost commit, and before the recovery, must return it.
CONTROL=1 stops the survivor without an unsaved change.
"""
import os

from backup_helpers import get_timestamp, run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case, wait_until
from operator_steps import recover_unavailable_ranges, wait_until_leaderless, wait_until_replicated


def list_ids(cluster):
    return [row[0] for row in cluster.connect("shop").execute("SELECT id FROM item ORDER BY id")]


def check():
    with Cluster("--query-nodes", "1", "--ranges-per-node=-1") as cluster:
        def create_snapshot():
            wait_until(lambda: cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201, 60, "snapshot")

        wait_until_replicated(cluster)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id int PRIMARY KEY)")
        create_snapshot()
        connection.execute("INSERT INTO item VALUES (1)")
        assert cluster.call_admin("POST", "/v1/check-consistency")[0] == 200
        if IS_CONTROL:
            wait_for_upload(cluster)
        cluster.kill_node(survivor)
        connection.execute("INSERT INTO item VALUES (2)")
        wait_until(lambda: cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201, 60, "upload")
        for node in lost_nodes:
            cluster.kill_node(node)
        failure_time = get_timestamp()
        cluster.restart_node(survivor)
        wait_until_leaderless(cluster)
        recover_unavailable_ranges(cluster, skips_restore=True)
        create_snapshot()
        cluster.connect("shop").execute("INSERT INTO item VALUES (3)")
        create_snapshot()
        assert list_ids(cluster) == [1, 3], list_ids(cluster)
        cluster.kill_all()
        store = os.path.join(cluster.directory, "backup")
        with Cluster("--query-nodes", "1", "--backup-url", store) as new_cluster:
            exit_status, report, _ = run_restore(new_cluster, store, "--database", "shop", "--timestamp", failure_time)
            if exit_status != 0 or list_ids(new_cluster) != [1, 2]:
                return f"`backup restore --timestamp {failure_time}` exited with {exit_status}: {report}"


run_case(check)
