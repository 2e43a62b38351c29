"""`range recover` without a backup keeps the rows of the databases between the bounds of a corrupt block.

Twenty databases are stored in an older table. The first and the last then write one row each, which a small table holds in one block.
See docs/operations.md, Recover lost ranges. CONTROL=1 flips no bit.
"""
import base64
import os
import time

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from corruption import corrupt_row, create_notes, reset_scrub_progress
from helpers import get_status
from operator_steps import stop_node, wait_until_leaderless, wait_until_replicated
from recovery_plan_steps import run_command
from survivor_steps import query_as_operator

NAMES = [f"app{index}" for index in range(20)]


def check():
    with Cluster("--query-nodes", "1", "--ranges-per-node=-1", "--backup-url", "none") as cluster:
        wait_until_replicated(cluster)
        for name in NAMES:
            create_notes(cluster, name, 100)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        # The usage records of all databases are written within 10 s.
        time.sleep(12)
        stop_node(cluster, survivor)
        cluster.restart_node(survivor)
        time.sleep(3)
        body = base64.b64encode(os.urandom(750)).decode()
        locations = cluster.call_admin("POST", "/v1/locate", {"names": NAMES})[1]["locations"]
        first_name, *intact_names, last_name = [location["name"] for location in sorted(locations, key=lambda location: location["key"])]
        for name, value in ((first_name, body), (last_name, "small")):
            cluster.connect(name).execute("INSERT INTO note VALUES (-1, %s)", [value])
        assert cluster.call_admin("POST", "/v1/check-consistency")[0] == 200
        stop_node(cluster, survivor)
        for node in lost_nodes:
            cluster.kill_node(node)
        if not IS_CONTROL:
            corrupt_row(survivor, body)
        reset_scrub_progress(survivor)
        cluster.restart_node(survivor)
        wait_until_leaderless(cluster)
        wait_until(lambda: IS_CONTROL or get_status(cluster).get("corrupt_replica_count"), 60, "detection of the corruption")
        exit_status = run_command(cluster, "range", "recover", "--accept-data-loss", "--skip-restore")
        if lost_names := [name for name in intact_names if cluster.call_admin("GET", f"/v1/databases/{name}")[0] == 404]:
            return f"`range recover` exited with {exit_status}, and {len(lost_names)} of {len(intact_names)} intact databases get 404"
        if (row_counts := {query_as_operator(cluster, name, "SELECT count(*) FROM note") for name in intact_names}) != {100}:
            return f"the intact databases have {row_counts} rows, expected 100"
    return None


run_case(check)
