"""`range recover` serves no deleted database from a survivor that has missed the deletion and has no backup store.

It is refused if the cluster has a store. Once the operator declares that lost, and in a cluster without one, it suspends and lists the databases.

Promise: docs/guarantees.md, section 5. CONTROL=1 recovers with the store.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case
from operator_steps import replace_flag, wait_until_leaderless, wait_until_replicated
from recovery_plan_steps import create_database, recover_without_store, run_command, wait_until_restorable


def read_rows(cluster, name):
    try:
        return cluster.connect(name).execute("SELECT count(*) FROM item").fetchone()[0]
    except psycopg.OperationalError:
        return None


def check_recovery(has_store):
    with Cluster("--query-nodes", "1", *(() if has_store else ("--backup-url", "none"))) as cluster:
        wait_until_replicated(cluster)
        for name in ("blog", "shop"):
            create_database(cluster, name, 1)
        if has_store:
            wait_until_restorable(cluster)
        assert cluster.call_admin("POST", "/v1/check-consistency")[0] == 200
        survivor, *lost_nodes = cluster.get_nodes("storage")
        cluster.kill_node(survivor)
        assert cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 204
        for node in lost_nodes:
            cluster.kill_node(node)
        cluster.restart_node(survivor, None if IS_CONTROL else [*replace_flag(survivor["command"], "--backup-url", "none"), "--accept-old-disk"])
        wait_until_leaderless(cluster)
        if has_store and not IS_CONTROL:
            status, response = cluster.call_admin("POST", "/v1/recovery", {"accept_data_loss": True})
            if status != 409 or "ignore the cluster's backup store" not in str(response):
                return f"a recovery on a node that ignores the store gets {status} and {response}"
            assert run_command(cluster, "range", "recover", "--accept-data-loss", "--skip-restore") == 1
        report = recover_without_store(cluster, *(["--backup-store-lost"] if has_store and not IS_CONTROL else []))
        if (row_count := read_rows(cluster, "shop")) is not None:
            return f"the deleted database returns {row_count} rows"
        outcomes = {database["name"]: database["outcome"] for database in report.get("databases") or []}
        if not IS_CONTROL and outcomes != dict.fromkeys(("blog", "sample", "shop"), "suspended"):
            return f"the report has {outcomes}"
        assert cluster.call_admin("PATCH", "/v1/databases/blog", {"suspended": False})[0] == 200
        if (row_count := read_rows(cluster, "blog")) != 1:
            return f"the live database has {row_count} rows after its suspension, expected 1"
    return None


run_case(lambda: check_recovery(has_store=True) or (None if IS_CONTROL else check_recovery(has_store=False)))
