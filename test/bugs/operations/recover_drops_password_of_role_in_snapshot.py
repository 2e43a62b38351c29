"""After `range recover` of a split database with an unsaved commit, undoing an earlier restore in place returns a role without its password.

The restore in place, which the backup has, removes the role and keeps its password. No statement changes that password.

Promise (docs/roles.md, Restores, clones and dumps): in a restore, each name keeps its current password. docs/restore.md: restoring the snapshot
`before restore` undoes the restore. docs/operations.md, Recover lost ranges: a database of several ranges keeps the passwords of roles.

Cause: rolepassword.ReadByRole omits each verifier whose name has no role in home's catalog, and ReplaceInState then removes it from the backup's state.
CONTROL=1 omits the unsaved commit.
"""
import os
import time

from backup_helpers import get_range_count, is_password_accepted
from cluster import IS_CONTROL, Cluster, run_case, wait_until
from operator_steps import wait_until_leaderless, wait_until_replicated
from recovery_plan_steps import run_command, wait_until_restorable


def restore_snapshot(cluster, snapshot_id):
    status, body = cluster.call_admin("POST", "/v1/databases/shop/restore", {"snapshot_id": snapshot_id})
    assert status == 200, body


def check():
    with Cluster("--query-nodes", "1", "--max-range-bytes", "1MiB") as cluster:
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE item AS SELECT id, repeat(md5(id::text), 32) AS body FROM generate_series(1, 3000) id")
        earlier_id = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[1]["id"]
        cluster.connect("shop").execute("CREATE ROLE app LOGIN PASSWORD 'secret'")
        later_id = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[1]["id"]
        restore_snapshot(cluster, earlier_id)
        wait_until(lambda: get_range_count(cluster, "shop") > 2, 60, "the split")
        wait_until_replicated(cluster)
        wait_until_restorable(cluster)
        store = os.path.join(cluster.directory, "backup")
        os.rename(store, store + ".unmounted")
        open(store, "x").close()
        if not IS_CONTROL:
            cluster.connect("shop").execute("DELETE FROM item WHERE id = 1")
        time.sleep(1)
        for node in cluster.get_nodes("storage")[1:]:
            cluster.kill_node(node)
        wait_until_leaderless(cluster)
        time.sleep(5)
        os.remove(store)
        os.rename(store + ".unmounted", store)
        assert run_command(cluster, "range", "recover", "--accept-data-loss") == 0
        restore_snapshot(cluster, later_id)
        return None if is_password_accepted(cluster, "app", "secret") else "the password of the restored role is refused"


run_case(check)
