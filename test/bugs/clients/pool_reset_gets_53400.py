"""asyncpg's pool resets a connection at its release, and raises that query's error, also after a transaction that has committed.

The budget therefore must not refuse it. The control stays within the budget.
"""
from background_statement import execute_statement
from cluster import IS_CONTROL, LARGE_BUDGET, Cluster, run_case

RESET_QUERY = "SELECT pg_advisory_unlock_all();\nCLOSE ALL;\nUNLISTEN *;\nRESET ALL;"


def check() -> str | None:
    with Cluster() as cluster:
        cluster.create_database("shop", {**LARGE_BUDGET, "ru_per_second": 1, "burst_ru": 1000})
        connection = cluster.connect("shop")
        if not IS_CONTROL and (outcome := execute_statement(connection, "SELECT count(*) FROM generate_series(1, 1000000000)")) != "53400":
            raise RuntimeError(f"expected the scan to get 53400, got {outcome}")
        if (outcome := execute_statement(connection, RESET_QUERY)) != "SELECT 1":
            return f"the reset got {outcome}"


run_case(check)
