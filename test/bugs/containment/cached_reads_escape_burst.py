"""A statement that loops over reads of a cached database is refused once it has cost more than a burst (docs/budgets.md).

CONTROL=1 sets --read-cache never.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

LOOP = "DO $$ BEGIN FOR account_id IN 1..50000 LOOP PERFORM FROM account WHERE id = account_id; END LOOP; END $$"
RUN_COUNT = 3


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1", "--query-flag=--read-cache=" + ("never" if IS_CONTROL else "auto")) as cluster:
        # An occasional read goes to the leader, which refuses the statement.
        for name in (f"shop{index}" for index in range(RUN_COUNT)):
            cluster.create_database(name, budget={})
            connection = cluster.connect(name)
            connection.execute("CREATE TABLE account (id int PRIMARY KEY); INSERT INTO account SELECT generate_series(0, 4)")
            try:
                connection.execute(LOOP)
            except psycopg.errors.ConfigurationLimitExceeded:
                continue
            request_units = cluster.call_admin("GET", f"/v1/databases/{name}")[1]["usage"]["request_units"]
            return f"a statement of {request_units} RU succeeded with a burst of 100,000 RU"


run_case(check)
