"""Promise (docs/backup.md): a node that sees an empty mount point writes no backup, and a store outage of up to 10 minutes loses no history.

The four newest of seven storage nodes restart without the mount of the backup directory. Each database commits a row before and after a timestamp.
The nodes restart with the mount after about 40 s. Clones and `backup restore` at that timestamp must have the first row. CONTROL=1 keeps the mount.
"""
import tempfile
import time

from backup_helpers import get_timestamp, run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case
from operator_steps import stop_node, wait_until_live, wait_until_replicated

NAMES = [f"shop{index}" for index in range(24)]


def restart_newest_nodes(cluster: Cluster, visible_directory: str, store: str) -> None:
    """Restarts four storage nodes in mount namespaces that have visible_directory at the path store."""
    for node in sorted(cluster.get_nodes("storage"), key=lambda node: node["node_id"])[3:]:
        stop_node(cluster, node)
        cluster.restart_node(node, ["unshare", "--mount", "sh", "-c", 'mount --bind "$1" "$2" && shift 2 && exec "$@"', "sh", visible_directory, store, *node["command"]])
        time.sleep(3)
        wait_until_live(cluster, node)
    time.sleep(15)


def check() -> str | None:
    with tempfile.TemporaryDirectory() as store, tempfile.TemporaryDirectory() as mount_point:
        with Cluster("--query-nodes", "1", "--storage-nodes", "7", "--node-cpus", "1", "--backup-url", store) as cluster:
            time.sleep(20)
            wait_until_replicated(cluster)
            for name in NAMES:
                cluster.create_database(name)
                cluster.connect(name).execute("CREATE TABLE item (id int)")
            wait_for_upload(cluster)
            restart_newest_nodes(cluster, store if IS_CONTROL else mount_point, store)
            for name in NAMES:
                cluster.connect(name).execute("INSERT INTO item VALUES (1)")
            time.sleep(12)
            timestamp = get_timestamp()
            time.sleep(1)
            for name in NAMES:
                cluster.connect(name).execute("INSERT INTO item VALUES (2)")
            restart_newest_nodes(cluster, store, store)
            wait_for_upload(cluster)
            replies = [cluster.call_admin("POST", "/v1/databases", {"name": f"copy-{name}", "source": {"database": name, "timestamp": timestamp}}) for name in NAMES]
            refusals = [body for status, body in replies if status != 201]
            print("first refused clone:", refusals[:1])
            wait_for_upload(cluster)
        with Cluster("--query-nodes", "1") as restored:
            exit_status, report, _ = run_restore(restored, store, "--timestamp", timestamp)
            print(exit_status, report)
            wrong_names = [name for name in NAMES if restored.call_admin("GET", f"/v1/databases/{name}")[0] == 200
                           and restored.connect(name).execute("TABLE item").fetchall() != [(1,)]]
    if refusals or wrong_names:
        return (f"{len(refusals)} of {len(NAMES)} clones at the timestamp are refused; `backup restore --timestamp` exits with {exit_status}, "
                f"and returns wrong rows for {len(wrong_names)} databases")
    return None


run_case(check)
