"""The admin API creates a database named `pg_temp`, whose committed tables disappear with their session.

Promise (docs/admin-api.md): any name that matches [a-z0-9_][a-z0-9_-]{0,62} gives a database. An acknowledged commit survives (docs/guarantees.md).

Cause: the name is also the user name, so "$user" in the default search_path selects the temporary schema. PostgreSQL reserves role names with the prefix `pg_`.
A refusal of the name passes. CONTROL=1 uses another name.
"""
import psycopg

from cluster import Cluster, IS_CONTROL, PASSWORD, run_case


def check():
    name = "shop" if IS_CONTROL else "pg_temp"
    with Cluster("--query-nodes", "1", "--storage-nodes", "1") as cluster:
        if cluster.call_admin("POST", "/v1/databases", {"name": name, "password": PASSWORD})[0] in (400, 422):
            return None
        with cluster.connect(name) as connection:
            connection.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
        try:
            cluster.connect(name).execute("SELECT FROM item")
        except psycopg.errors.UndefinedTable:
            return "the next session lacks the committed table `item`"


run_case(check)
