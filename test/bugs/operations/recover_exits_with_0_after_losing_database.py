"""`range recover` without a backup keeps the readable rows of a database with a corrupt block, and exits with 1.

See docs/operations.md, Recover lost ranges. CONTROL=1 flips no bit.
"""
from cluster import Cluster, IS_CONTROL, run_case, wait_until
from corruption import corrupt_row, create_notes, reset_scrub_progress
from helpers import get_status
from operator_steps import stop_node, wait_until_leaderless, wait_until_replicated
from recovery_plan_steps import run_command
from survivor_steps import query_as_operator


def check():
    with Cluster("--query-nodes", "1", "--ranges-per-node=-1", "--backup-url", "none") as cluster:
        wait_until_replicated(cluster)
        bodies = create_notes(cluster, "app")
        assert cluster.call_admin("POST", "/v1/check-consistency")[0] == 200
        survivor, *lost_nodes = cluster.get_nodes("storage")
        stop_node(cluster, survivor)
        for node in lost_nodes:
            cluster.kill_node(node)
        if not IS_CONTROL:
            corrupt_row(survivor, bodies[500])
        reset_scrub_progress(survivor)
        cluster.restart_node(survivor)
        wait_until_leaderless(cluster)
        wait_until(lambda: IS_CONTROL or get_status(cluster).get("corrupt_replica_count"), 60, "detection of the corruption")
        exit_status = run_command(cluster, "range", "recover", "--accept-data-loss", "--skip-restore")
        if exit_status != 1 or cluster.call_admin("GET", "/v1/databases/app")[0] != 200:
            return f"`range recover` exited with {exit_status}, and the database gets {cluster.call_admin('GET', '/v1/databases/app')[0]}"
        reason = cluster.call_admin("GET", "/v1/recovery")[1]["databases"][0]["reason"]
        if ("corrupt block" in reason) == IS_CONTROL:
            return f"the report gives the reason {reason!r}"
        if (row_count := query_as_operator(cluster, "app", "SELECT count(*) FROM note")) < 0.9 * len(bodies):
            return f"the database has {row_count} of {len(bodies)} rows, although only one block is corrupt"
    return None


run_case(check)
