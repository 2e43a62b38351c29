"""Promise (docs/schema.md): ADD COLUMN without a default needs no space.

A split database uses 60% of its storage_bytes in one table. `range recover` rebuilds its home range from a survivor that lacks no commit.
`ALTER TABLE ADD COLUMN` must then succeed, also in a clone. CONTROL=1 leaves out the recovery.
"""
import psycopg

from cluster import IS_CONTROL, run_case
from split_database_steps import create_split_database, find_nodes, make_cluster, recover_from_survivor

BUDGET = {"ru_per_second": 10_000_000, "burst_ru": 100_000_000, "storage_bytes": 20 << 20}


def check():
    with make_cluster() as cluster:
        survivor, *lost_nodes = find_nodes(cluster, create_split_database(cluster)[0])
        assert cluster.call_admin("PATCH", "/v1/databases/shop", {"budget": BUDGET})[0] == 200
        assert cluster.call_admin("POST", "/v1/check-consistency")[0] == 200
        if not IS_CONTROL:
            recover_from_survivor(cluster, survivor, lost_nodes)
        cluster.create_database("copy", budget=BUDGET, source={"database": "shop"})
        failures = []
        for name in ("shop", "copy"):
            try:
                cluster.connect(name).execute("ALTER TABLE item ADD note text")
            except psycopg.Error as error:
                failures.append(f"{name}: {error.sqlstate} {error.diag.message_primary}")
        return f"ADD COLUMN fails in {failures}" if failures else None


run_case(check)
