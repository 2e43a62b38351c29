"""The only survivor keeps running during `range recover`, if one database has corrupt blocks in two table files.

The check before the plan finds only the first block. The other database must serve afterwards.

Promise (docs/operations.md, Recover lost ranges): the survivors finish a plan. CONTROL=1 flips only the first bit.
"""
import subprocess
import time

from cluster import BALTRADB, Cluster, IS_CONTROL, is_running, run_case
from corruption import corrupt_row, create_notes
from helpers import read_restart_log
from operator_steps import stop_node, wait_until_leaderless, wait_until_replicated
from recovery_plan_steps import wait_until_restorable
from survivor_steps import count_rows


def check():
    with Cluster("--query-nodes", "1", "--ranges-per-node=-1") as cluster:
        wait_until_replicated(cluster)
        bodies = create_notes(cluster, "app", 8000)
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE item AS SELECT 1 AS id")
        wait_until_restorable(cluster)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        stop_node(cluster, survivor)
        for node in lost_nodes:
            cluster.kill_node(node)
        for index in [500] if IS_CONTROL else [500, 7500]:
            corrupt_row(survivor, bodies[index])
        cluster.restart_node(survivor)
        wait_until_leaderless(cluster)
        command = subprocess.Popen([BALTRADB, "range", "recover", "--accept-data-loss", "--data-dir", cluster.directory])
        try:
            for exit_count in range(4):
                deadline = time.monotonic() + 30
                while is_running(survivor["pid"]) and command.poll() is None and time.monotonic() < deadline:
                    time.sleep(0.1)
                if is_running(survivor["pid"]):
                    assert count_rows(cluster, "shop") == 1
                    return f"the survivor exited {exit_count} times during the recovery" if exit_count else None
                print(read_restart_log(cluster, survivor).splitlines()[-1][:300])
                cluster.restart_node(survivor)
                time.sleep(8)
            return "the survivor exits during the recovery, and after each of 3 restarts"
        finally:
            command.kill()
            command.wait()


run_case(check)
