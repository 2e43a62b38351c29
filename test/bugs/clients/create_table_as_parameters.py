"""Promise: CREATE TABLE AS and SELECT INTO accept bound parameters, or else give 0A000.

Parse declares no parameter type, as in node-postgres. The control has a literal in place of the parameter.
"""
from cluster import Cluster, IS_CONTROL, run_case
from wire import WireConnection, find_error


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        client = WireConnection(cluster.get_url("shop"))
        client.run_query("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1), (2)")
        operand, arguments = ("1", []) if IS_CONTROL else ("$1", [1])
        for prefix in "CREATE TEMPORARY TABLE first_copy AS SELECT *", "SELECT * INTO second_copy":
            statement = f"{prefix} FROM item WHERE id = {operand}"
            error = find_error(client.parse_and_execute(statement, arguments))
            if error and error[1] != "0A000":
                return f"expected success or 0A000 for {statement}, got {error}"


run_case(check)
