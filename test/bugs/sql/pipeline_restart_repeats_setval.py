"""The statements of a pipeline change a sequence once, and read its state in their order.

No other client is connected. Each pipeline fetches its results before Sync. CONTROL=1 fetches them after Sync.
"""
from cluster import IS_CONTROL, Cluster, run_case


def run_pipeline(connection, *statements):
    with connection.pipeline() as pipeline:
        cursors = [connection.execute(statement) for statement in statements]
        if IS_CONTROL:
            pipeline.sync()
        return [cursor.fetchone()[0] for cursor in cursors]


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE SEQUENCE numbers; SELECT setval('numbers', 100)")
        actual = [
            run_pipeline(connection, "SELECT last_value FROM numbers", "SELECT nextval('numbers')"),
            run_pipeline(connection, "SELECT setval('numbers', last_value + 10) FROM numbers", "SELECT last_value FROM numbers"),
        ]
        expected = [[100, 101], [111, 111]]
        if actual != expected:
            return f"expected {expected}, got {actual}"


run_case(check)
