"""DROP COLUMN removes the column's privileges, so their grantee can be dropped, as in PostgreSQL (docs/roles.md).

CONTROL=1 keeps the column.
"""
import psycopg
from cluster import IS_CONTROL, Cluster, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE ROLE support; CREATE TABLE users (id int, phone text); GRANT SELECT (phone) ON users TO support")
        if not IS_CONTROL:
            connection.execute("ALTER TABLE users DROP COLUMN phone")
        connection.execute("REVOKE ALL ON users FROM support")
        try:
            connection.execute("DROP ROLE support")
        except psycopg.errors.DependentObjectsStillExist as error:
            return f"DROP ROLE gave 2BP01 ({error.diag.message_detail}) after DROP COLUMN and REVOKE ALL"


run_case(check)
