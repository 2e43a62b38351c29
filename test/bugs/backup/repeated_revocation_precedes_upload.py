"""A `REVOKE` or `NOLOGIN` that the client repeats after an unknown outcome is acknowledged before its upload, and `backup restore` undoes it.

Promise (docs/roles.md): a commit that reduces access is acknowledged once the backup has it, so neither `range recover` nor `backup restore` undoes it.

Each upload takes 3 s. A query node crashes while the first attempt waits for its upload. The client repeats it on the other query node, and gets
success at once. The cluster is then lost.

Cause: executor.writeChanges in internal/sql/ddl/ddl.go calls RequireUpload only for a difference from the committed catalog, which has the first attempt.

CONTROL=1 omits the first attempt.
"""
import concurrent.futures
import time

from backup_helpers import Minio, run_restore
from cluster import BASE_PORT, IS_CONTROL, Cluster, run_case, wait_until
from recovery_plan_steps import wait_until_restorable
from store_proxy import StoreProxy

REDUCTION = "REVOKE SELECT ON item FROM reader; ALTER ROLE reader NOLOGIN"
UPLOAD_SECONDS = 3


def read_access(connection):
    return connection.execute("SELECT has_table_privilege('reader', 'item', 'SELECT'), rolcanlogin FROM pg_roles WHERE rolname = 'reader'").fetchone()


def check():
    with concurrent.futures.ThreadPoolExecutor(1) as executor, Minio(BASE_PORT + 190) as store, StoreProxy(BASE_PORT + 191, store.port) as proxy:
        with Cluster("--backup-url", store.get_url(proxy.port), "--storage-nodes", "1", "--query-nodes", "2") as cluster:
            cluster.create_database("shop")
            connection = cluster.connect("shop")
            connection.execute("CREATE TABLE item (id int); CREATE ROLE reader LOGIN; GRANT SELECT ON item TO reader")
            wait_until_restorable(cluster)
            first_connection, is_lost = cluster.connect("shop", query_index=1), False

            def delay_upload(method, path):
                if method == "PUT" and "/recent/" in path:
                    time.sleep(UPLOAD_SECONDS)
                return is_lost
            proxy.should_stall = delay_upload
            if not IS_CONTROL:
                first_attempt = executor.submit(first_connection.execute, REDUCTION)
                wait_until(lambda: read_access(connection) == (False, False), 10, "the first attempt's commit")
                cluster.kill_node(cluster.get_nodes("query")[1])
                assert first_attempt.exception()
            connection.execute(REDUCTION)
            is_lost = True
        with Cluster("--storage-nodes", "1", "--query-nodes", "1") as restored:
            assert run_restore(restored, store.get_url())[0] == 0
            access = read_access(restored.connect("shop"))
    return f"after `backup restore`, the role's SELECT privilege and LOGIN are {access}" if any(access) else None


run_case(check)
