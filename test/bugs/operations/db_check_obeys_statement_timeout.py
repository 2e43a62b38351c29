"""Promise: `db check` compares the indexes of any database with their tables.

The app's own ALTER DATABASE ... SET statement_timeout ends the operator's check, which always gets 503.
CONTROL=1 leaves the setting out.
"""
from cluster import Cluster, IS_CONTROL, run_case

ATTEMPT_COUNT = 3


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id int PRIMARY KEY, name text); CREATE INDEX ON item (name)")
        connection.execute("INSERT INTO item SELECT n, md5(n::text) FROM generate_series(1, 500000) n")
        if not IS_CONTROL:
            connection.execute("ALTER DATABASE shop SET statement_timeout = '100ms'")
        for _ in range(ATTEMPT_COUNT):
            status, body = cluster.call_admin("POST", "/v1/databases/shop/check-indexes")
            if (status, body) == (200, {"inconsistencies": []}):
                return None
        return f"expected 200 without inconsistencies, got {status} in {ATTEMPT_COUNT} attempts: {body}"


run_case(check)
