"""PostgreSQL 17 omits a parameter of type void from a function's arguments.

The JDBC driver sends one for each output parameter of a CallableStatement, such as {? = call double_price(?)}. The control sends none.
"""

from cluster import IS_CONTROL, Cluster, run_case

INT4_OID, VOID_OID = 23, 2278


def check_connection(connection) -> str | None:
    connection.execute("CREATE FUNCTION double_price(price int) RETURNS int RETURN 2 * price")
    if IS_CONTROL:
        result = connection.pgconn.exec_params(b"select * from double_price($1) as result", [b"21"], [INT4_OID])
    else:
        result = connection.pgconn.exec_params(b"select * from double_price($1, $2) as result", [None, b"21"], [VOID_OID, INT4_OID])
    if result.ntuples != 1 or result.get_value(0, 0) != b"42":
        return f"expected 42, got {result.error_message.decode()!r}"


def check() -> str | None:
    with Cluster() as cluster:
        cluster.create_database("shop")
        return check_connection(cluster.connect("shop"))


run_case(check)
