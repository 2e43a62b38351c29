"""GET /v1/databases/NAME/statements returns no password of CREATE ROLE or ALTER ROLE (docs/admin-api.md).

CONTROL=1 puts the same secrets into INSERT statements.
"""
import json

from cluster import IS_CONTROL, Cluster, run_case, wait_until

SECRETS = ("first-secret-0123", "second-secret-4567")


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        owner = cluster.connect("shop")
        owner.execute("CREATE TABLE notes (body text)")
        for prefix, secret in zip(("CREATE ROLE app LOGIN", "ALTER ROLE app"), SECRETS):
            owner.execute(f"INSERT INTO notes VALUES ('{secret}')" if IS_CONTROL else f"{prefix} PASSWORD '{secret}'")
        owner.execute("SELECT count(*) AS last_statement FROM notes")

        def read_complete_usage():
            text = json.dumps(cluster.call_admin("GET", "/v1/databases/shop/statements")[1])
            return text if "last_statement" in text else None
        usage = wait_until(read_complete_usage, 30, "the last statement in the usage")
        if revealed := [secret for secret in SECRETS if secret in usage]:
            return f"GET /v1/databases/shop/statements contains the passwords {revealed}"


run_case(check)
