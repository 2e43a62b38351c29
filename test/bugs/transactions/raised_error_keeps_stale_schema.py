"""Promise: no query on any query node runs with an older schema than one acknowledged before it began. No fault is involved.

A trigger rejects inserts during maintenance with ERRCODE read_only_sql_transaction. It is dropped through one query node, and the application
inserts through the other. With CONTROL=1, the trigger raises the default code, P0001.
"""
import time

from background_statement import execute_statement
from cluster import Cluster, IS_CONTROL, run_case

ERROR_CODES = ("P0001",) if IS_CONTROL else ("25006", "57P03", "53000", "55P03", "40001")
ATTEMPT_COUNT = 20


def count_failures_after_drop(cluster, error_code):
    name = f"shop-{error_code.lower()}"
    cluster.create_database(name)
    operator = cluster.connect(name, 0)
    operator.execute(f"""
        CREATE TABLE item (id int PRIMARY KEY);
        CREATE FUNCTION reject_write() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'maintenance' USING ERRCODE = '{error_code}'; END $$;
        CREATE TRIGGER maintenance BEFORE INSERT ON item FOR EACH ROW EXECUTE FUNCTION reject_write()""")
    application = cluster.connect(name, 1)
    assert execute_statement(application, "INSERT INTO item VALUES (0)") == error_code
    operator.execute("DROP TRIGGER maintenance ON item")
    outcomes = []
    for row_id in range(ATTEMPT_COUNT):
        outcomes.append(execute_statement(application, f"INSERT INTO item VALUES ({row_id})"))
        time.sleep(0.1)
    return outcomes.count(error_code)


def check():
    with Cluster() as cluster:
        failure_counts = {error_code: count_failures_after_drop(cluster, error_code) for error_code in ERROR_CODES}
        if any(failure_counts.values()):
            return f"of {ATTEMPT_COUNT} inserts in the 2 s after DROP TRIGGER, the dropped trigger rejected {failure_counts}"


run_case(check)
