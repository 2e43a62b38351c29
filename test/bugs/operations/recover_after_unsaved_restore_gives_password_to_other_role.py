"""After `range recover` of a split database, the password of an unprivileged role logs in to a privileged one, if a restore in place is unsaved.

The store stops accepting uploads. A restore in place removes the role `app`, and the role `guest` is created afterwards. The holder of its password could
never read the table. After the recovery it logs in as `app`, whose own password is refused. The command exits with 0.

Promise (docs/operations.md, Recover lost ranges): a database of several ranges is restored whole, and keeps later passwords of roles.

Cause: rolepassword.RoleVerifiers pairs home's verifiers with the backup's roles by OID. A restore in place resets the OID counter, so the two catalogs give
one OID to different roles. CONTROL=1 omits the restore.
"""
import contextlib
import time

import psycopg

from backup_helpers import Minio, get_range_count
from cluster import BASE_PORT, IS_CONTROL, Cluster, run_case, wait_until
from operator_steps import wait_until_leaderless, wait_until_replicated
from recovery_plan_steps import run_command, wait_until_restorable
from store_proxy import StoreProxy


def count_rows(cluster, role, password):
    """Returns None if the login or the read is refused."""
    try:
        with psycopg.connect(f"postgres://{role}:{password}@{cluster.info['sql_addrs'][0]}/shop") as connection:
            return connection.execute("SELECT count(*) FROM item").fetchone()[0]
    except (psycopg.OperationalError, psycopg.errors.InsufficientPrivilege):
        return None


def check():
    with (Minio(BASE_PORT + 190) as store, StoreProxy(BASE_PORT + 191, store.port) as proxy,
          Cluster("--backup-url", store.get_url(proxy.port), "--query-nodes", "1", "--max-range-bytes", "1MiB") as cluster):
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE item AS SELECT id, repeat(md5(id::text), 32) AS body FROM generate_series(1, 3000) id")
        snapshot_id = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[1]["id"]
        cluster.connect("shop").execute("CREATE ROLE app LOGIN PASSWORD 'privileged'; GRANT SELECT ON item TO app")
        wait_until(lambda: get_range_count(cluster, "shop") > 2, 60, "the split")
        wait_until_replicated(cluster)
        wait_until_restorable(cluster)
        proxy.should_stall = lambda method, path: method in ("PUT", "POST")
        if not IS_CONTROL:
            with contextlib.suppress(TimeoutError):
                cluster.call_admin("POST", "/v1/databases/shop/restore", {"snapshot_id": snapshot_id}, timeout=10)
            assert not cluster.connect("shop").execute("SELECT FROM pg_roles WHERE rolname = 'app'").rowcount
        cluster.connect("shop").execute("CREATE ROLE guest LOGIN PASSWORD 'unprivileged'")
        wait_until(lambda: get_range_count(cluster, "shop") > 2, 60, "the split")
        time.sleep(1)
        for node in cluster.get_nodes("storage")[1:]:
            cluster.kill_node(node)
        wait_until_leaderless(cluster)
        proxy.should_stall = lambda method, path: False
        time.sleep(5)
        assert run_command(cluster, "range", "recover", "--accept-data-loss") == 0
        if row_count := count_rows(cluster, "app", "unprivileged"):
            return f"the password of the unprivileged role reads {row_count} rows"
        return None if count_rows(cluster, "app", "privileged") else "the privileged role has no password"


run_case(check)
