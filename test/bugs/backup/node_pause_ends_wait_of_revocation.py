"""If a storage node pauses for 6 s while a `REVOKE` waits for its upload, the `REVOKE` is acknowledged without it, and `backup restore` undoes it.

Promise (docs/roles.md): a commit that reduces access is acknowledged once the backup has it, unless the store is failing.
The store answers each upload after 0.5 s throughout.

Cause: waitForRequiredUploadLocked in internal/storage/concurrency/backup_lag.go ignores a suspected stall only for 2 s from the commit, which
the pause itself uses up. Uploader.ExpediteUpload then counts the node's own pause as a stall or a silence of the store.

The trigger is a race, so the case makes three attempts. CONTROL=1 omits the pause.
"""
import concurrent.futures
import signal
import threading
import time

from backup_helpers import Minio, run_restore
from cluster import BASE_PORT, IS_CONTROL, Cluster, run_case
from recovery_plan_steps import wait_until_restorable
from store_proxy import StoreProxy


def check():
    with concurrent.futures.ThreadPoolExecutor(1) as executor, Minio(BASE_PORT + 190) as store, StoreProxy(BASE_PORT + 191, store.port) as proxy:
        with Cluster("--backup-url", store.get_url(proxy.port), "--storage-nodes", "1", "--query-nodes", "1") as cluster:
            cluster.create_database("shop")
            connection = cluster.connect("shop")
            connection.execute("CREATE TABLE item (id int); CREATE ROLE reader; GRANT SELECT ON item TO reader")
            wait_until_restorable(cluster)
            upload_started, is_lost = threading.Event(), False

            def delay_upload(method, path):
                if method == "PUT" and "/recent/" in path:
                    upload_started.set()
                    time.sleep(0.5)
                return is_lost
            proxy.should_stall = delay_upload
            connection.execute("INSERT INTO item VALUES (1)")
            assert upload_started.wait(10)
            revocation = executor.submit(connection.execute, "REVOKE SELECT ON item FROM reader")
            time.sleep(0.2)
            if not IS_CONTROL:
                cluster.signal_node(cluster.get_nodes("storage")[0], signal.SIGSTOP)
                time.sleep(6)
                cluster.signal_node(cluster.get_nodes("storage")[0], signal.SIGCONT)
            if error := revocation.exception():
                assert error.sqlstate == "40003", error
                return None
            is_lost = True
        with Cluster("--storage-nodes", "1", "--query-nodes", "1") as restored:
            assert run_restore(restored, store.get_url())[0] == 0
            if restored.connect("shop").execute("SELECT has_table_privilege('reader', 'item', 'SELECT')").fetchone()[0]:
                return "`backup restore` undoes an acknowledged REVOKE"
    return None


run_case(lambda: check() or check() or check())
