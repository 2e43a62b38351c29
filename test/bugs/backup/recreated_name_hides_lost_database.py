"""Promise (docs/operations.md): `backup restore --timestamp` into another cluster, at a time before a recovery, returns the lost commits that were uploaded.

`shop` is created, written and uploaded while the survivor is down, so `range recover` loses it. The missing name is then created again.
No request deletes a database. CONTROL=1 does not create the name again.
"""

import os

from backup_helpers import get_timestamp, run_restore
from cluster import Cluster, IS_CONTROL, run_case
from operator_steps import recover_unavailable_ranges, wait_until_leaderless, wait_until_replicated


def flush_backup(cluster):
    assert cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201


def check():
    with Cluster("--query-nodes", "1", "--ranges-per-node=-1") as cluster:
        store = os.path.join(cluster.directory, "backup")
        wait_until_replicated(cluster)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        assert cluster.call_admin("POST", "/v1/check-consistency")[0] == 200
        cluster.kill_node(survivor)
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE item AS SELECT 1 AS id")
        flush_backup(cluster)
        timestamp = get_timestamp()
        for node in lost_nodes:
            cluster.kill_node(node)
        cluster.restart_node(survivor)
        wait_until_leaderless(cluster)
        recover_unavailable_ranges(cluster, skips_restore=True)
        assert cluster.call_admin("GET", "/v1/databases/shop")[0] == 404
        if not IS_CONTROL:
            cluster.create_database("shop")
            flush_backup(cluster)
        cluster.kill_all()
        with Cluster("--query-nodes", "1") as restored:
            exit_status, report, _ = run_restore(restored, store, "--timestamp", timestamp, "--skip-snapshots")
            if restored.call_admin("GET", "/v1/databases/shop")[0] == 404:
                print("with --database:", run_restore(restored, store, "--timestamp", timestamp, "--skip-snapshots", "--database", "shop"))
                return f"`backup restore --timestamp` exited with {exit_status} and omitted shop: {report}"
            assert restored.connect("shop").execute("TABLE item").fetchall() == [(1,)]


run_case(check)
