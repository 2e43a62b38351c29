"""A `REVOKE` is acknowledged while the store answers no upload, and `backup restore` undoes it.

docs/roles.md states this limit. The cluster is lost directly after the acknowledgment.

CONTROL=1 lets the store answer.
"""
from backup_helpers import Minio, run_restore
from cluster import BASE_PORT, IS_CONTROL, Cluster, run_case
from recovery_plan_steps import wait_until_restorable
from store_proxy import StoreProxy


def check():
    with Minio(BASE_PORT + 190) as store, StoreProxy(BASE_PORT + 191, store.port) as proxy:
        with Cluster("--backup-url", store.get_url(proxy.port), "--storage-nodes", "1", "--query-nodes", "1") as cluster:
            cluster.create_database("shop")
            connection = cluster.connect("shop")
            connection.execute("CREATE TABLE item (id int); CREATE ROLE reader LOGIN; GRANT SELECT ON item TO reader")
            wait_until_restorable(cluster)
            proxy.should_stall = lambda _method, _path: not IS_CONTROL
            connection.execute("REVOKE SELECT ON item FROM reader")
        with Cluster("--storage-nodes", "1", "--query-nodes", "1") as restored:
            assert run_restore(restored, store.get_url())[0] == 0
            has_privilege = restored.connect("shop").execute("SELECT has_table_privilege('reader', 'item', 'SELECT')").fetchone()[0]
    return "after `backup restore`, the role has the revoked SELECT privilege" if has_privilege else None


run_case(check)
