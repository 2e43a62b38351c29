"""`backup restore` exits with 0, and creates a lost database whose `DELETE` was confirmed by a survivor with `--backup-url none`.

The survivor lacks the database's creation, and runs `range recover` without the store, as that command advises if the store is lost. The `DELETE` gets 404.
The node then gets its flag back. `GET` still gets 404, and `restorable_through` advances, but no tombstone is ever uploaded.

Promise (docs/backup.md, Deleted databases): after `range recover`, every `DELETE` of a missing name writes a tombstone, which covers a database whose
creation was lost. Until the store has it, `DELETE` and `GET` get 503.

Cause: without a BackupListener, deleteAbsentDatabase in internal/storage/concurrency/deletion_records.go records only absentDatabaseID, which
ListMissingTombstones skips. It omits the record with its version. CONTROL=1 keeps the node's store.
"""
import os

from backup_helpers import run_restore
from cluster import IS_CONTROL, Cluster, run_case, wait_until
from operator_steps import replace_flag, stop_node, wait_until_leaderless, wait_until_replicated
from recovery_plan_steps import recover_without_store, wait_until_restorable


def check():
    with Cluster("--query-nodes", "1") as cluster:
        store = os.path.join(cluster.directory, "backup")
        wait_until_replicated(cluster)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        cluster.kill_node(survivor)
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
        wait_until_restorable(cluster)
        for node in lost_nodes:
            cluster.kill_node(node)
        cluster.restart_node(survivor, None if IS_CONTROL else replace_flag(survivor["command"], "--backup-url", "none"))
        wait_until_leaderless(cluster)
        recover_without_store(cluster, "--skip-restore", "--backup-store-lost")
        is_confirmed = cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 404
        stop_node(cluster, survivor)
        cluster.restart_node(survivor)
        if not is_confirmed:
            wait_until(lambda: cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 404, 60, "the confirmation of the deletion")
        wait_until_restorable(cluster)
        cluster.kill_all()
        with Cluster("--query-nodes", "1") as restored:
            exit_status = run_restore(restored, store)[0]
            if restored.call_admin("GET", "/v1/databases/shop")[0] != 404:
                rows = restored.connect("shop").execute("TABLE item").fetchall()
                return f"`backup restore` exits with {exit_status}, and the deleted database returns {rows}"
    return None


run_case(check)
