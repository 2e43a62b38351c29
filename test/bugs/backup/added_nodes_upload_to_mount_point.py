"""Promise (docs/backup.md): a node that sees an empty mount point writes no backup, and `lag_seconds` shows every change that the store lacks.

Four storage nodes join a cluster of three, on a machine where the backup directory is not mounted. Each of 24 databases then commits a row, and
the cluster is lost 20 s later. The store must have each row, or a node must report lag or failures. CONTROL=1 leaves the directory mounted.
"""
import os
import tempfile
import time

from backup_helpers import get_backup_metrics, run_restore, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from operator_steps import replace_flag, wait_until_replicated

NAMES = [f"shop{index}" for index in range(24)]


def add_node(cluster: Cluster, index: int, visible_directory: str, store: str) -> None:
    """Starts a storage node in a mount namespace that has visible_directory at the path store."""
    command = cluster.get_nodes("storage")[0]["command"]
    for flag, value in (("--data-dir", os.path.join(cluster.directory, f"added-{index}")), ("--failure-domain", "added-machine"),
                        ("--listen", f"127.0.0.1:{BASE_PORT + 102 + 10 * index}"), ("--metrics-listen", f"127.0.0.1:{BASE_PORT + 103 + 10 * index}")):
        command = replace_flag(command, flag, value)
    node = {"role": "storage", "command": command}
    cluster.info["nodes"].append(node)
    cluster.restart_node(node, ["unshare", "--mount", "sh", "-c", 'mount --bind "$1" "$2" && shift 2 && exec "$@"', "sh", visible_directory, store, *command])


def check() -> str | None:
    with tempfile.TemporaryDirectory() as store, tempfile.TemporaryDirectory() as mount_point:
        with Cluster("--query-nodes", "1", "--node-cpus", "1", "--backup-url", store) as cluster:
            wait_until_replicated(cluster)
            for name in NAMES:
                cluster.create_database(name)
                cluster.connect(name).execute("CREATE TABLE item (id int)")
            wait_for_upload(cluster)
            for index in range(4):
                add_node(cluster, index, store if IS_CONTROL else mount_point, store)
            time.sleep(60)
            failure_count = sum(get_backup_metrics(cluster, "failures_total"))
            for name in NAMES:
                cluster.connect(name).execute("INSERT INTO item VALUES (1)")
            time.sleep(20)
            lags, failure_counts = get_backup_metrics(cluster, "lag_seconds"), get_backup_metrics(cluster, "failures_total")
            nodes = [node for node in cluster.call_admin("GET", "/v1/nodes")[1]["nodes"] if node["role"] == "storage"]
            print("lag_seconds:", lags, "failures_total:", failure_counts, "degraded, leader_count:", [(node["degraded"], node["leader_count"]) for node in nodes])
            is_reported = max(lags) > 10 or sum(failure_counts) > failure_count or any(node["degraded"] for node in nodes)
        with Cluster("--query-nodes", "1") as restored:
            exit_status = run_restore(restored, store)[0]
            stale_names = [name for name in NAMES if not restored.connect(name).execute("TABLE item").rowcount]
    print("exit status:", exit_status, "stale databases:", len(stale_names))
    if stale_names and exit_status == 0 and not is_reported:
        return f"no node reports lag or failures, and `backup restore` exits with 0 without the 20 s old commits of {len(stale_names)} of {len(NAMES)} databases"
    return None


run_case(check)
