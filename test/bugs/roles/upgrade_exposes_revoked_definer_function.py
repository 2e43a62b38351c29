"""After an upgrade from 808e25a9, a new role cannot call a SECURITY DEFINER function whose EXECUTE was revoked from PUBLIC (docs/roles.md).

808e25a9 acknowledged that REVOKE without storing it. CONTROL=1 repeats the revocation after the upgrade.
"""
import os
import tempfile

import psycopg
from cluster import IS_CONTROL, Cluster, run_case

REVOCATION = "REVOKE EXECUTE ON FUNCTION get_max_salary FROM PUBLIC"


def check():
    with tempfile.TemporaryDirectory() as directory:
        with Cluster(binary=os.environ["BALTRADB_FORMAT_3"], directory=directory) as cluster:
            cluster.create_database("shop")
            cluster.connect("shop").execute(f"""
                CREATE TABLE salaries (amount int);
                INSERT INTO salaries VALUES (90000);
                CREATE FUNCTION get_max_salary() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'SELECT max(amount) FROM public.salaries';
                {REVOCATION}""")
        with Cluster(directory=directory) as cluster:
            connection = cluster.connect("shop")
            if IS_CONTROL:
                connection.execute(REVOCATION)
            connection.execute("CREATE ROLE anon; GRANT anon TO CURRENT_USER; SET ROLE anon")
            try:
                return f"anon called the revoked function, and read {connection.execute('SELECT get_max_salary()').fetchone()[0]}"
            except psycopg.errors.InsufficientPrivilege:
                return None


run_case(check)
