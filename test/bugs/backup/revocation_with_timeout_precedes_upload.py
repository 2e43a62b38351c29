"""A `REVOKE` whose `statement_timeout` ends its wait for the upload is acknowledged, and `backup restore` undoes it.

Promise (docs/roles.md): a commit that reduces access is acknowledged once the backup has it.
Each upload takes 3 s, and the cluster is lost directly after the acknowledgment.

CONTROL=1 sets no `statement_timeout`.
"""
import time

from backup_helpers import Minio, run_restore
from cluster import BASE_PORT, IS_CONTROL, Cluster, run_case
from recovery_plan_steps import wait_until_restorable
from store_proxy import StoreProxy

UPLOAD_SECONDS, TIMEOUT_MILLISECONDS = 3, 0 if IS_CONTROL else 1000


def check():
    with Minio(BASE_PORT + 190) as store, StoreProxy(BASE_PORT + 191, store.port) as proxy:
        with Cluster("--backup-url", store.get_url(proxy.port), "--storage-nodes", "1", "--query-nodes", "1") as cluster:
            cluster.create_database("shop")
            connection, is_lost = cluster.connect("shop"), False
            connection.execute("CREATE TABLE item (id int); CREATE ROLE reader LOGIN; GRANT SELECT ON item TO reader")
            wait_until_restorable(cluster)

            def delay_upload(method, path):
                if method == "PUT" and "/recent/" in path:
                    time.sleep(UPLOAD_SECONDS)
                return is_lost
            proxy.should_stall = delay_upload
            connection.execute(f"SET statement_timeout = {TIMEOUT_MILLISECONDS}")
            connection.execute("REVOKE SELECT ON item FROM reader")
            is_lost = True
        with Cluster("--storage-nodes", "1", "--query-nodes", "1") as restored:
            assert run_restore(restored, store.get_url())[0] == 0
            has_privilege = restored.connect("shop").execute("SELECT has_table_privilege('reader', 'item', 'SELECT')").fetchone()[0]
    return "after `backup restore`, the role has the revoked SELECT privilege" if has_privilege else None


run_case(check)
