"""A prepared statement keeps its described parameter types after ALTER COLUMN TYPE, as in PostgreSQL 17, also for arguments in text format.

The control declares the types in Parse.
"""

from cluster import IS_CONTROL, Cluster, run_case

PARAMETER_OIDS = [1082, 1114, 16]  # date, timestamp, boolean
EXPECTED_ROW = ("2024-01-01 00:00:00", "2024-01-01 10:00:00+00", "true")


def check_connection(connection) -> str | None:
    connection.execute("SET TimeZone = 'UTC'; CREATE TABLE event (day date, created_at timestamp, state boolean)")
    client = connection.pgconn
    client.prepare(b"insert_event", b"INSERT INTO event VALUES ($1, $2, $3)", PARAMETER_OIDS if IS_CONTROL else None)
    description = client.describe_prepared(b"insert_event")
    assert [description.param_type(index) for index in range(3)] == PARAMETER_OIDS
    connection.execute("ALTER TABLE event ALTER day TYPE timestamp, ALTER created_at TYPE timestamptz, ALTER state TYPE text")
    client.exec_prepared(b"insert_event", [b"2024-01-01 10:00+05", b"2024-01-01 10:00+05", b"t"])
    row = connection.execute("SELECT day::text, created_at::text, state FROM event").fetchone()
    if row != EXPECTED_ROW:
        return f"expected the stored row {EXPECTED_ROW}, got {row}"


def check() -> str | None:
    with Cluster() as cluster:
        cluster.create_database("shop")
        return check_connection(cluster.connect("shop"))


run_case(check)
