"""CREATE FUNCTION checks the body under the session's search_path, not under the function's SET search_path clause.

PostgreSQL 17 creates both functions. The control gives the session the same search_path.
"""
from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case

DEFINITIONS = [
    "CREATE FUNCTION public.count_items() RETURNS bigint LANGUAGE sql SET search_path = app, public AS 'SELECT count(*) FROM item'",
    "CREATE FUNCTION public.get_id() RETURNS int LANGUAGE plpgsql SET search_path = app AS 'DECLARE r item; BEGIN RETURN r.id; END'",
]


def check() -> str | None:
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE SCHEMA app; CREATE TABLE app.item (id int)")
        if IS_CONTROL:
            connection.execute("SET search_path = app, public")
        outcomes = [execute_statement(connection, definition) for definition in DEFINITIONS]
        if outcomes != ["CREATE FUNCTION"] * len(DEFINITIONS):
            return f"expected CREATE FUNCTION twice, got {outcomes}"


run_case(check)
