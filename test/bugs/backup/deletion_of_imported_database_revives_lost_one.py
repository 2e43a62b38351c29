"""`backup restore` exits with 0, and creates a database whose name was deleted with 204 after a `range recover`. All clocks are right.

`range recover --skip-restore` loses the creation of `shop`. The operator imports `shop` from an earlier cluster's backup, and deletes it before its first upload.

Promise (docs/backup.md, Deleted databases): a 204 confirms the deletion, and no restore creates the database again from that cluster's backup.
After `range recover`, a `DELETE` covers a database whose creation was lost.

Cause: the tombstone has the imported ID, which is below the lost database's versions. logDeletionLocked added one with the deletion's own version only
if the header had a RecoveryVersion, which createDatabase clears. CONTROL=1 repeats the `DELETE`, which reaches deleteAbsentDatabase.
"""
import os

from backup_helpers import run_restore
from cluster import IS_CONTROL, Cluster, run_case, wait_until
from operator_steps import wait_until_leaderless, wait_until_replicated
from recovery_plan_steps import create_database, read_digest, run_command, wait_until_restorable


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as earlier:
        create_database(earlier, "shop", 1)
        wait_until_restorable(earlier)
        earlier.kill_all()
        with Cluster("--query-nodes", "1") as cluster:
            store = os.path.join(cluster.directory, "backup")
            wait_until_replicated(cluster)
            survivor, *lost_nodes = cluster.get_nodes("storage")
            cluster.kill_node(survivor)
            create_database(cluster, "shop", 2)
            wait_until_restorable(cluster)
            for node in lost_nodes:
                cluster.kill_node(node)
            cluster.restart_node(survivor)
            wait_until_leaderless(cluster)
            wait_until(lambda: run_command(cluster, "range", "recover", "--accept-data-loss", "--skip-restore") == 0, 60, "the recovery")
            assert run_restore(cluster, os.path.join(earlier.directory, "backup"), "--database", "shop")[0] == 0
            assert cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 204
            assert cluster.call_admin("DELETE" if IS_CONTROL else "GET", "/v1/databases/shop")[0] == 404
            wait_until_restorable(cluster)
            cluster.kill_all()
            with Cluster("--storage-nodes", "1", "--query-nodes", "1") as restored:
                exit_status = run_restore(restored, store)[0]
                if (digest := read_digest(restored, "shop")) != 404:
                    return f"after a `DELETE` with 204, `backup restore` exits with {exit_status}, and shop has {digest}"
    return None


run_case(check)
