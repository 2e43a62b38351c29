"""Promise: sequence values are unique, and a re-execution is invisible. No fault is involved.

A migration arrives as one query. It moves a sequence forward from 1 to 1000, reads a table, does other work for 0.5 s and writes. Meanwhile the
application inserts one row into that table, with the value 1001. The migration conflicts and is executed again, setval included. With CONTROL=1,
the migration does not read that table.
"""
import time

from background_statement import BackgroundStatement
from cluster import Cluster, IS_CONTROL, run_case

INSERT = "INSERT INTO invoice DEFAULT VALUES RETURNING number"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        application = cluster.connect("shop", 1)
        application.execute("CREATE TABLE invoice (number serial); CREATE TABLE migration_log (invoice_count bigint)")
        migration = BackgroundStatement(cluster.connect("shop", 0), f"""
            BEGIN;
            SELECT setval('invoice_number_seq', 1000);
            INSERT INTO migration_log SELECT count(*) {"" if IS_CONTROL else "FROM invoice"};
            SELECT pg_sleep(0.5);
            COMMIT""")
        time.sleep(0.25)
        numbers = [application.execute(INSERT).fetchone()[0]]
        assert migration.wait_for_outcome(20) == "BEGIN", migration.outcome
        numbers.append(application.execute(INSERT).fetchone()[0])
        if numbers[0] == numbers[1]:
            return f"after one setval from 1 to 1000, the sequence issued {numbers}"


run_case(check)
