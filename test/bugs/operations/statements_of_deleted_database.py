"""Promise: a new database with an old name is empty, and no activity view reaches another database.

GET /v1/databases/{name}/statements returns the statements of the deleted database, with their literals, for the new one.
CONTROL=1 gives the new database another name.
"""
from cluster import Cluster, IS_CONTROL, run_case

SECRET = "card-4111111111111111"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute("CREATE TABLE payment (id int PRIMARY KEY, card text)")
            connection.execute(f"INSERT INTO payment SELECT 1, '{SECRET}'")
        status, body = cluster.call_admin("DELETE", "/v1/databases/shop")
        if status != 204:
            raise RuntimeError(f"deleting database shop: {status} {body}")
        new_name = "other" if IS_CONTROL else "shop"
        cluster.create_database(new_name)
        statements = cluster.call_admin("GET", f"/v1/databases/{new_name}/statements")[1]["statements"]
        if statements:
            return f"a database without any session lists the statements {[statement['text'] for statement in statements]}"


run_case(check)
