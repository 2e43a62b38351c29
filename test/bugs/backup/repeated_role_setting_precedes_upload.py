"""An `ALTER ROLE ... SET` that the client repeats after an unknown outcome is acknowledged before its upload, and `backup restore` undoes it.

Promise (docs/roles.md): a change of an existing role is acknowledged once the backup has it. The first attempt waits for that.

Each upload takes 3 s. A query node crashes while the first attempt waits. The client repeats it on the other query node, and the cluster is then lost.

Cause: mayRepeatReduction in internal/sql/ddl/access_reduction.go lacks AlterRoleSetStmt. CONTROL=1 omits the first attempt.
"""
import concurrent.futures
import time

from backup_helpers import Minio, run_restore
from cluster import BASE_PORT, IS_CONTROL, Cluster, run_case, wait_until
from recovery_plan_steps import wait_until_restorable
from store_proxy import StoreProxy

REDUCTION = "ALTER ROLE reader SET default_transaction_read_only = on"
UPLOAD_SECONDS = 3


def read_settings(connection):
    return connection.execute("SELECT rolconfig FROM pg_roles WHERE rolname = 'reader'").fetchone()[0]


def check():
    with concurrent.futures.ThreadPoolExecutor(1) as executor, Minio(BASE_PORT + 190) as store, StoreProxy(BASE_PORT + 191, store.port) as proxy:
        with Cluster("--backup-url", store.get_url(proxy.port), "--storage-nodes", "1", "--query-nodes", "2") as cluster:
            cluster.create_database("shop")
            connection = cluster.connect("shop")
            connection.execute("CREATE ROLE reader LOGIN")
            wait_until_restorable(cluster)
            first_connection, is_lost = cluster.connect("shop", query_index=1), False

            def delay_upload(method, path):
                if method == "PUT" and "/recent/" in path:
                    time.sleep(UPLOAD_SECONDS)
                return is_lost
            proxy.should_stall = delay_upload
            if not IS_CONTROL:
                first_attempt = executor.submit(first_connection.execute, REDUCTION)
                wait_until(lambda: read_settings(connection), 10, "the first attempt's commit")
                cluster.kill_node(cluster.get_nodes("query")[1])
                assert first_attempt.exception()
            connection.execute(REDUCTION)
            is_lost = True
        with Cluster("--storage-nodes", "1", "--query-nodes", "1") as restored:
            assert run_restore(restored, store.get_url())[0] == 0
            settings = read_settings(restored.connect("shop"))
    return None if settings else "`backup restore` undoes an acknowledged ALTER ROLE ... SET"


run_case(check)
