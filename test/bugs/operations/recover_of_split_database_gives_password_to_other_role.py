"""After `range recover` of a split database, the password of an unprivileged role logs in to a privileged one, if an unsaved commit has renamed both.

The store is unavailable at that commit. The holder of that password could read the table neither before the commit nor after it. The
privileged role's own password is refused, and the command exits with 0.

Promise (docs/operations.md, Recover lost ranges): a database of several ranges is restored whole, and keeps later passwords of roles.

Cause: applySurvivingRevocations in internal/storage/recovery_restore.go pairs home's verifiers with the backup's roles by name, although the
two catalogs give that name to different roles. CONTROL=1 omits the renaming.
"""
import os
import time

import psycopg

from backup_helpers import get_range_count
from cluster import IS_CONTROL, Cluster, run_case, wait_until
from operator_steps import wait_until_leaderless, wait_until_replicated
from recovery_plan_steps import run_command, wait_until_restorable


def count_rows(cluster, role, password):
    """Returns None if the login or the read is refused."""
    try:
        with psycopg.connect(f"postgres://{role}:{password}@{cluster.info['sql_addrs'][0]}/shop") as connection:
            return connection.execute("SELECT count(*) FROM item").fetchone()[0]
    except (psycopg.OperationalError, psycopg.errors.InsufficientPrivilege):
        return None


def check():
    with Cluster("--query-nodes", "1", "--max-range-bytes", "1MiB") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("""
            CREATE ROLE app LOGIN PASSWORD 'privileged';
            CREATE ROLE guest LOGIN PASSWORD 'unprivileged';
            CREATE TABLE item AS SELECT id, repeat(md5(id::text), 32) AS body FROM generate_series(1, 3000) id;
            GRANT SELECT ON item TO app""")
        wait_until(lambda: get_range_count(cluster, "shop") > 2, 60, "the split")
        wait_until_replicated(cluster)
        wait_until_restorable(cluster)
        store = os.path.join(cluster.directory, "backup")
        os.rename(store, store + ".unmounted")
        open(store, "x").close()
        connection.execute("DELETE FROM item WHERE id = 1" if IS_CONTROL else "ALTER ROLE app RENAME TO staff; ALTER ROLE guest RENAME TO app")
        assert count_rows(cluster, "app", "unprivileged") is None
        time.sleep(1)
        for node in cluster.get_nodes("storage")[1:]:
            cluster.kill_node(node)
        wait_until_leaderless(cluster)
        time.sleep(5)
        os.remove(store)
        os.rename(store + ".unmounted", store)
        assert run_command(cluster, "range", "recover", "--accept-data-loss") == 0
        if row_count := count_rows(cluster, "app", "unprivileged"):
            return f"the password of the unprivileged role reads {row_count} rows"
        return None if count_rows(cluster, "app", "privileged") or count_rows(cluster, "staff", "privileged") else "the privileged role has no password"


run_case(check)
