"""CREATE FUNCTION gives 42704 for %TYPE[] of a polymorphic or array parameter, and 42804 for FOREACH SLICE into %TYPE of anyarray. PostgreSQL 17 accepts all.

Promise: docs/writes.md lists %TYPE, polymorphic parameters and loops over arrays, and docs/sql.md says that valid SQL without support gives 0A000.
Cause: the validation at creation compiles the body with the pseudo-types, for which parseCopiedType finds no array type and FOREACH sees no array.
parseCopiedType also asks an array type for its array type, where PostgreSQL keeps it. CONTROL=1 names the types.
"""
from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case

# The parameter's type, the variable's type, and the statement that assigns the variable.
FUNCTIONS = [("anyelement", "source%TYPE[]", "result := ARRAY[source]"), ("int[]", "source%TYPE[]", "result := source"),
             ("anyarray", "source%TYPE", "FOREACH result SLICE 1 IN ARRAY source LOOP END LOOP")]


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        app = cluster.connect("shop")
        outcomes = [execute_statement(app, f"""CREATE FUNCTION copy_value(source {parameter_type}) RETURNS text LANGUAGE plpgsql AS $$
                        DECLARE result {"int[]" if IS_CONTROL else variable_type}; BEGIN {statement}; RETURN result; END $$""")
                    for parameter_type, variable_type, statement in FUNCTIONS]
        if set(outcomes) != {"CREATE FUNCTION"}:
            return f"expected CREATE FUNCTION for each, got {outcomes}"


run_case(check)
