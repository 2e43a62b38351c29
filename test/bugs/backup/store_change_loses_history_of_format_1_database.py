"""Promise (R3, R16): any moment of the restore window can be cloned, and restored with --timestamp, also after a change of the store.

540daa6 creates `shop`, which stays idle after the upgrade. The cluster changes its store.
The timestamp lies between the first upload and that change. CONTROL=1 writes to `shop` after the upgrade.
"""
import os
import tempfile
import time

from backup_helpers import get_timestamp, run_restore, wait_for_upload
from cluster import BALTRADB, Cluster, IS_CONTROL, run_case
from store_change import set_store


def check():
    with tempfile.TemporaryDirectory() as directory:
        former_store, new_store = directory + "/former", directory + "/new"
        with Cluster("--query-nodes", "1", binary=os.environ["BALTRADB_PREVIOUS"]) as cluster:
            cluster.create_database("shop")
            cluster.connect("shop").execute("CREATE TABLE item AS SELECT 1 AS id")
            for store in (former_store, new_store):
                timestamp = get_timestamp()
                cluster.kill_all()
                cluster.binary, cluster.flags = BALTRADB, ["--query-nodes", "1", "--backup-url", store]
                cluster.start()
                if store == new_store:
                    set_store(cluster, store)
                if IS_CONTROL:
                    cluster.connect("shop").execute("INSERT INTO item VALUES (2)")
                time.sleep(6)
                wait_for_upload(cluster)
            status, body = cluster.call_admin("POST", "/v1/databases", {"name": "preview", "source": {"database": "shop", "timestamp": timestamp}})
        with Cluster("--query-nodes", "1") as cluster:
            exit_status, report, _ = run_restore(cluster, new_store, "--database", "shop", "--timestamp", timestamp)
        if status != 201 or exit_status:
            return f"the clone got {status} {body.get('detail')}, and `backup restore` exited with {exit_status}: {report.get('failures')}"


run_case(check)
