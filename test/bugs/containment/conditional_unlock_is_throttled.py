"""Over the budget, an advisory unlock inside CASE releases its lock. The control stays within the budget."""
from cluster import IS_CONTROL, Cluster, run_case
from statement_steps import run_statement


def check() -> str | None:
    with Cluster() as cluster:
        cluster.create_database("shop", {"ru_per_second": 1, "burst_ru": 5000})
        holder = cluster.connect("shop")
        holder.execute("SELECT pg_advisory_lock(1)")
        assert IS_CONTROL or run_statement(holder, "SELECT count(*) FROM generate_series(1, 10000000000)") == "53400"
        if (outcome := run_statement(holder, "SELECT CASE WHEN %s THEN pg_advisory_unlock(%s) END", [True, 1])) != "ok":
            return f"the unlock got {outcome}"
        if holder.execute("SELECT pg_advisory_unlock(1)").fetchone()[0]:
            return "the session has kept its lock"


run_case(check)
