"""`range recover` uses the store of the survivor's --backup-url, if that node was down during `backup set-store` and the query nodes have restarted.

See docs/operations.md, Recover lost ranges. CONTROL=1 keeps the query node running, which passes the setting on.
"""
import os
import re
import time

from cluster import Cluster, IS_CONTROL, run_case
from helpers import replace_flag, stop_node, wait_until_replicated
from operator_steps import wait_until_leaderless
from recovery_plan_steps import wait_until_restorable
from survivor_steps import count_rows, run_command


def check():
    with Cluster("--query-nodes", "1") as cluster:
        wait_until_replicated(cluster)
        for name in ("shop", "deleted"):
            cluster.create_database(name)
            cluster.connect(name).execute("CREATE TABLE item AS SELECT 0 AS id")
        wait_until_restorable(cluster)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        query_node, new_store = cluster.get_nodes("query")[0], os.path.join(cluster.directory, "new-store")
        stop_node(cluster, survivor)
        os.makedirs(new_store)
        assert run_command(cluster, "backup", "set-store", new_store).returncode == 0
        for node in (survivor, query_node):
            node["command"] = [part for part in replace_flag(node["command"], "--backup-url", new_store) if "--bundled-backup-url" not in part]
        cluster.connect("shop").execute("INSERT INTO item SELECT generate_series(1, 99)")
        assert cluster.call_admin("DELETE", "/v1/databases/deleted")[0] == 204
        wait_until_restorable(cluster)
        for node in lost_nodes if IS_CONTROL else [*lost_nodes, query_node]:
            cluster.kill_node(node)
        for node in [survivor] if IS_CONTROL else [survivor, query_node]:
            cluster.restart_node(node)
        wait_until_leaderless(cluster)
        time.sleep(5)
        result = run_command(cluster, "range", "recover", "--accept-data-loss")
        if marker := re.search(r"create the empty object (\S+)", result.stderr):
            open(os.path.join(new_store, marker.group(1)), "w").close()
            result = run_command(cluster, "range", "recover", "--accept-data-loss")
        refusal = ""
        if result.returncode != 0:
            if "--backup-url none" not in result.stderr:
                raise RuntimeError("range recover gives an advice that this script does not know")
            refusal = "range recover is refused although the survivor's flag names the current store; with the advised --backup-url none, "
            stop_node(cluster, survivor)
            cluster.restart_node(survivor, [*replace_flag(survivor["command"], "--backup-url", "none"), "--accept-old-disk"])
            time.sleep(5)
            assert run_command(cluster, "range", "recover", "--accept-data-loss").returncode == 0
        row_counts = count_rows(cluster, "shop"), count_rows(cluster, "deleted")
        if row_counts != (100, None):
            return f"{refusal}shop has {row_counts[0]} of 100 rows, and the deleted database returns {row_counts[1]}"


run_case(check)
