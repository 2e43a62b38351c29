"""A PL/pgSQL function that declares a variable as $1%TYPE gets 42601 at its creation. PostgreSQL 17 accepts it, as polymorphic functions need.

Promise: docs/writes.md lists %TYPE and polymorphic parameters, and docs/sql.md says that valid SQL without support gives 0A000.
Cause: the parser of declarations takes only an identifier before %TYPE.
CONTROL=1 refers to the parameter by its name.
"""
from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case

FUNCTION = f"""CREATE FUNCTION copy_value(source anyelement) RETURNS anyelement LANGUAGE plpgsql AS $$
DECLARE result {"source" if IS_CONTROL else "$1"}%TYPE; BEGIN result := $1; RETURN result; END $$"""


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        app = cluster.connect("shop")
        if (outcome := execute_statement(app, FUNCTION)) != "CREATE FUNCTION":
            return f"expected CREATE FUNCTION, got {outcome}"
        assert app.execute("SELECT copy_value(7)").fetchone() == (7,)


run_case(check)
