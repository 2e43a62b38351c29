"""1,000 calls of a cheap function with different literals fit the default budget (docs/budgets.md: Request units, Autoscaling).

The function dispatches to 20 others of 2.4 kB each, and reaches none of them for these arguments. A compilation must not pay for them.

CONTROL=1 sends the argument as a parameter, so that the statement is compiled once.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

FUNCTION_COUNT, CALL_COUNT = 20, 1000
BODY = " ".join(f"IF code = -{index + 1} THEN RAISE NOTICE 'value %', code + {index} * 2; END IF;" for index in range(40))
DISPATCH = " ".join(f"IF code = -{index + 1} THEN RETURN handle_{index}(code); END IF;" for index in range(FUNCTION_COUNT))


def create_function(connection, name, body):
    connection.execute(f"CREATE FUNCTION {name}(code int) RETURNS int LANGUAGE plpgsql AS $$BEGIN {body} RETURN code; END$$")


def check():
    with Cluster() as cluster:
        cluster.create_database("shop", budget={})
        with cluster.connect("shop") as connection:
            for index in range(FUNCTION_COUNT):
                create_function(connection, f"handle_{index}", BODY)
            create_function(connection, "handle_request", DISPATCH)
            for index in range(CALL_COUNT):
                try:
                    if IS_CONTROL:
                        connection.execute("SELECT handle_request(%s::int)", [index])
                    else:
                        connection.execute(f"SELECT handle_request({index})")
                except psycopg.errors.ConfigurationLimitExceeded:
                    request_units = cluster.call_admin("GET", "/v1/databases/shop")[1]["usage"]["request_units"]
                    return f"call {index} got 53400 after {request_units / index:.0f} request units per call, expected about 2"


run_case(check)
