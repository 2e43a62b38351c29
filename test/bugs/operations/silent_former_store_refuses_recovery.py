"""`range recover` succeeds with a healthy backup store, if the survivor's --backup-url still names a former store that does not answer.

The store stops answering, and `backup set-store --abandon-former` replaces it. Two of three storage nodes are lost before the flags are updated.

Promise (docs/backup.md, Set it up): a node's differing --backup-url changes nothing. CONTROL=1 lets the former store answer again before the recovery.
"""
import os
import signal
import time

from backup_helpers import Minio
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from helpers import wait_until_replicated
from operator_steps import wait_until_leaderless
from recovery_plan_steps import wait_until_restorable
from survivor_steps import count_rows, run_command


def check():
    with Minio(BASE_PORT + 195) as former_store, Cluster("--query-nodes", "1", "--backup-url", former_store.get_url()) as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE item AS SELECT generate_series(1, 100) AS id")
        wait_until_restorable(cluster)
        former_store.process.send_signal(signal.SIGSTOP)
        new_store = os.path.join(cluster.directory, "new-store")
        os.makedirs(new_store)
        assert run_command(cluster, "backup", "set-store", "--abandon-former", new_store).returncode == 0
        wait_until_restorable(cluster)
        if IS_CONTROL:
            former_store.process.send_signal(signal.SIGCONT)
        for node in cluster.get_nodes("storage")[1:]:
            cluster.kill_node(node)
        wait_until_leaderless(cluster)
        time.sleep(5)
        for _ in range(3):
            result = run_command(cluster, "range", "recover", "--accept-data-loss")
            if result.returncode == 0:
                assert count_rows(cluster, "shop") == 100
                return None
        return f"`range recover` is refused 3 times, although the cluster's store is healthy: {result.stderr.strip()}"


run_case(check)
