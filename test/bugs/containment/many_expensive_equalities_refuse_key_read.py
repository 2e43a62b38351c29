"""A runaway of 60 different expensive queries whose only condition is an equality does not refuse a new read by key. The control has 20."""
from cluster import IS_CONTROL, Cluster, run_case
from debt_steps import create_shop, run_expensive_texts
from statement_steps import run_statement


def check() -> str | None:
    with Cluster("--query-nodes", "1") as cluster:
        connection = create_shop(cluster)
        run_expensive_texts(connection, 20 if IS_CONTROL else 60, "SELECT md5(repeat('x', 20000000 + id)) AS {alias} FROM item WHERE id = 1")
        if (outcome := run_statement(connection, "SELECT id FROM item WHERE id = 1")) != "ok":
            return f"the read by key got {outcome}"


run_case(check)
