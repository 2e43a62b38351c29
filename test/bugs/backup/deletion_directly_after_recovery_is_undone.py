"""`backup restore` exits with 0, and creates a database that `range recover` had lost, if its `DELETE` follows the recovery within a second on a leader with a late clock.

Promise (docs/backup.md, Deleted databases): after `range recover`, every `DELETE` of a missing name writes a tombstone, which covers a database whose
creation was lost. docs/guarantees.md: no promise assumes synchronized clocks.

Cause: the query node writes the tombstone, and Store.getLastRecoveryVersion read only its cached settings, which lack the recovery until their next poll.
recordPrecedingRecovery on the storage node then skips the existing tombstone, so only the wall time decides.
Each query node deletes one name, since their polls are independent. CONTROL=1 waits for 2 s after the recovery.
"""
import concurrent.futures
import os
import time

from backup_helpers import run_restore
from clock_offset import set_clock_offset
from cluster import IS_CONTROL, Cluster, run_case, wait_until
from operator_steps import wait_until_leaderless, wait_until_replicated
from recovery_plan_steps import create_database, run_command, wait_until_restorable

SKEW_SECONDS, NAMES = 120, [f"shop{index}" for index in range(6)]


def delete_database(cluster, query_index):
    path = f"/v1/databases/{NAMES[query_index]}"
    wait_until(lambda: cluster.call_admin("DELETE", path, query_index=query_index)[0] == 404, 60, "the confirmation of the deletion")


def check():
    with Cluster("--query-nodes", str(len(NAMES))) as cluster, concurrent.futures.ThreadPoolExecutor(len(NAMES)) as executor:
        store = os.path.join(cluster.directory, "backup")
        wait_until_replicated(cluster)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        cluster.kill_node(survivor)
        for name in NAMES:
            create_database(cluster, name, 1)
        wait_until_restorable(cluster)
        for node in lost_nodes:
            cluster.kill_node(node)
        cluster.restart_node(survivor)
        wait_until_leaderless(cluster)
        set_clock_offset([survivor["pid"]], -SKEW_SECONDS)
        wait_until(lambda: run_command(cluster, "range", "recover", "--accept-data-loss", "--skip-restore") == 0, 60, "the recovery")
        time.sleep(2 if IS_CONTROL else 0)
        list(executor.map(lambda query_index: delete_database(cluster, query_index), range(len(NAMES))))
        set_clock_offset([survivor["pid"]], 0)
        wait_until_restorable(cluster)
        cluster.kill_all()
        with Cluster("--query-nodes", "1") as restored:
            exit_status = run_restore(restored, store)[0]
            if names := [name for name in NAMES if restored.call_admin("GET", f"/v1/databases/{name}")[0] != 404]:
                return f"`backup restore` exits with {exit_status}, and creates the deleted databases {names}"
    return None


run_case(check)
