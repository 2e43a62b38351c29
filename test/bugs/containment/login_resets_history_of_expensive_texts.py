"""In a debt, each login makes its query node forget which statements were expensive, so a runaway beside logins is never refused at its start.

Promise (docs/budgets.md): after 32 different expensive texts, a query node refuses those that have not run cheaply during that debt.
Cause: the reply that opens a database is not charged, so it has MaxStorageSize but no BudgetLevel, and observeStorage takes it for the end of the debt.
A new cheap text shows whether the node still has that history. With CONTROL=1, there is no login.
"""
from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case
from debt_steps import create_shop, run_expensive_texts


def check() -> str | None:
    with Cluster("--query-nodes", "1", "--storage-nodes", "1") as cluster:
        connection = create_shop(cluster)
        run_expensive_texts(connection, 40)
        assert execute_statement(connection, "SELECT 1 AS first") == "53400"
        if not IS_CONTROL:
            cluster.connect("shop").close()
        if (outcome := execute_statement(connection, "SELECT 1 AS second")) != "53400":
            return f"an unknown text got {outcome}, expected 53400"


run_case(check)
