"""A variable of %TYPE[] of an int2vector is an int2vector, and an assignment gives 22P02. In PostgreSQL 17 it is an int2vector[]. The same holds for oidvector.

Promise: docs/writes.md lists %TYPE, and SQL gives PostgreSQL's results.
Cause: parseCopiedType takes each type with an Element for an array type, which includes int2vector and oidvector. CONTROL=1 names the array type.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        app = cluster.connect("shop")
        for type_name in ("int2vector", "oidvector"):
            app.execute(f"""CREATE FUNCTION wrap_{type_name}(source {type_name}) RETURNS text LANGUAGE plpgsql AS $$
                DECLARE result {type_name if IS_CONTROL else "source%TYPE"}[];
                BEGIN SELECT ARRAY[source] INTO result; RETURN concat_ws(' ', pg_typeof(result), result); END $$""")
            try:
                actual = app.execute(f"SELECT wrap_{type_name}('1 2')").fetchone()[0]
            except psycopg.Error as error:
                actual = error.sqlstate
            if actual != (expected := type_name + '[] {"1 2"}'):
                return f"expected {expected}, got {actual}"


run_case(check)
