"""max() of oidvector values must use the order of arrays, which gives 9 in PostgreSQL 17. The control uses values of one length."""
from cluster import IS_CONTROL, Cluster, run_case


def check() -> str | None:
    with Cluster() as cluster:
        cluster.create_database("shop")
        values = "('9'::oidvector), ('8')" if IS_CONTROL else "('9'::oidvector), ('8 1 1')"
        (actual,) = cluster.connect("shop").execute(f"SELECT array_to_string(max(v), ' ') FROM (VALUES {values}) t(v)").fetchone()
        if actual != "9":
            return f"expected 9, got {actual}"


run_case(check)
