"""EXECUTE 'CALL ...' INTO a record spreads a procedure's only output parameter over several columns, if it has a composite type.

Promise: docs/writes.md: procedures have output parameters, as in PostgreSQL 17, which returns one column for each.
Cause: plpgsql.compileQuery calls compileCall with selectFields, and so lacks CompileCall's rule for a single output of a row type.
With CONTROL=1, the procedure has a second output parameter.
"""
from cluster import IS_CONTROL, Cluster, run_case


def check():
    extra_parameter, extra_argument = (", OUT unused int", ", NULL") if IS_CONTROL else ("", "")
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(f"""
            CREATE TYPE price AS (amount int, currency text);
            CREATE PROCEDURE get_total(OUT total price{extra_parameter}) LANGUAGE plpgsql AS $$ BEGIN total := ROW(5, 'EUR'); END $$;
            CREATE FUNCTION get_outputs() RETURNS jsonb LANGUAGE plpgsql AS $$
            DECLARE outputs record; BEGIN EXECUTE 'CALL get_total(NULL{extra_argument})' INTO outputs; RETURN to_jsonb(outputs) - 'unused'; END $$""")
        actual, expected = connection.execute("SELECT get_outputs()").fetchone()[0], {"total": {"amount": 5, "currency": "EUR"}}
        return None if actual == expected else f"the record is {actual}, expected {expected}"


run_case(check)
