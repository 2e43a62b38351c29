"""A prepared read that has been executed but not described keeps its parameter types after ALTER COLUMN TYPE, as in PostgreSQL 17.

The control describes the statement first.
"""

from cluster import IS_CONTROL, Cluster, run_case


def check() -> str | None:
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE event (day date); INSERT INTO event VALUES ('2024-01-01')")
        client = connection.pgconn
        client.prepare(b"count_events", b"SELECT count(*) FROM event WHERE day = $1")
        if IS_CONTROL:
            client.describe_prepared(b"count_events")
        assert client.exec_prepared(b"count_events", [b"2024-01-01 10:00"]).get_value(0, 0) == b"1"
        connection.execute("ALTER TABLE event ALTER day TYPE timestamp")
        row_count = client.exec_prepared(b"count_events", [b"2024-01-01 10:00"]).get_value(0, 0)
        if row_count != b"1":
            return f"expected a count of 1 for a parameter of type date, got {row_count}"


run_case(check)
