"""Promise (docs/backup.md, Change the store): nodes that were started with --accept-old-disk follow a later `backup set-store`.

The nodes start once with that flag, and keep running with a healthy backup. The operator later changes the store. After the loss of the cluster,
`backup restore` from the new store must return a commit that was acknowledged 20 s earlier. CONTROL=1 restarts the nodes without the flag.
"""
import os
import time

from backup_helpers import run_restore
from cluster import IS_CONTROL, Cluster, run_case
from helpers import stop_node, wait_until_replicated
from recovery_plan_steps import wait_until_restorable
from store_change import set_store

UPLOAD_TIME = 20


def check():
    with Cluster("--query-nodes", "1", "--node-cpus", "1") as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
        for node in cluster.get_nodes("storage"):
            stop_node(cluster, node)
            cluster.restart_node(node, node["command"] + ([] if IS_CONTROL else ["--accept-old-disk"]))
            time.sleep(4)
            wait_until_replicated(cluster)
        wait_until_restorable(cluster)
        new_store = os.path.join(cluster.directory, "new-store")
        os.mkdir(new_store)
        if set_store(cluster, new_store, check=False) != 0:
            # A refusal is correct if the backup continues.
            wait_until_restorable(cluster)
            return None
        time.sleep(5)
        cluster.connect("shop").execute("INSERT INTO item VALUES (2)")
        time.sleep(UPLOAD_TIME)
        cluster.kill_all()
        with Cluster("--query-nodes", "1") as restored:
            exit_status = run_restore(restored, new_store)[0]
            rows = restored.connect("shop").execute("SELECT id FROM item ORDER BY id").fetchall()
    if rows != [(1,), (2,)]:
        return f"backup restore exited with {exit_status} and returned {rows}; row 2 was acknowledged {UPLOAD_TIME} s before the loss of the cluster"


run_case(check)
