"""After a drill's cluster has uploaded a database with a fast clock, `backup restore` of the live cluster omits that database, and exits with 0.

The drill's clock is 1 hour ahead during its restore, and is corrected before the drill deletes its copy. The live cluster commits afterwards, and is lost.

Promise (docs/backup.md, Deleted databases): if the source has changes after the deletion in a cluster that was restored from it, the restore fails
until --ignore-deletions-in names that cluster. Every clock is right at the deletion and at those changes.

Cause: Config.boundDeletionTime in internal/backup/tombstones.go dates the tombstone by the base image, which is in the future. judgeTombstone then
finds no later change of the source, and returns verdictDeletedElsewhere. CONTROL=1 leaves the clock right.
"""
import os

from backup_helpers import run_restore, wait_for_upload
from clock_offset import set_clock_offset
from cluster import BASE_PORT, IS_CONTROL, Cluster, run_case
from recovery_plan_steps import wait_until_restorable

FLAGS, SKEW_SECONDS = ("--storage-nodes", "1", "--query-nodes", "1"), 3600


def check():
    with Cluster(*FLAGS) as cluster:
        store = os.path.join(cluster.directory, "backup")
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE item (id int PRIMARY KEY)")
        wait_until_restorable(cluster)
        source_id, = os.listdir(os.path.join(store, "clusters"))
        with Cluster(*FLAGS, "--backup-url", store, base_port=BASE_PORT + 100) as drill:
            storage_pids = [node["pid"] for node in drill.get_nodes("storage")]
            set_clock_offset(storage_pids, 0 if IS_CONTROL else SKEW_SECONDS)
            assert run_restore(drill, store, "--database", "shop")[0] == 0
            wait_for_upload(drill)
            set_clock_offset(storage_pids, 0)
            assert drill.call_admin("DELETE", "/v1/databases/shop")[0] == 204
        cluster.connect("shop").execute("INSERT INTO item VALUES (1)")
        wait_until_restorable(cluster)
        cluster.kill_all()
        with Cluster(*FLAGS) as restored:
            exit_status, report, message = run_restore(restored, store, "--source-cluster", source_id)
            assert report, message
            if exit_status == 0 and restored.call_admin("GET", "/v1/databases/shop")[0] == 404:
                return f"`backup restore` exits with 0, and omits a database that has commits after the drill's deletion: {report}"
    return None


run_case(check)
