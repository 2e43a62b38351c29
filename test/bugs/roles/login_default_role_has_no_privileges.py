"""A role login starts in the role of ALTER ROLE ... SET role, or of the option "-c role=member" (docs/roles.md).

The database's owner may not SET ROLE member, which is the default for a role that it has created. CONTROL=1 also grants member to the owner.
"""
import psycopg
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
    CREATE ROLE member;
    CREATE ROLE app LOGIN NOINHERIT PASSWORD 'app-password' IN ROLE member;
    CREATE ROLE worker LOGIN NOINHERIT PASSWORD 'worker-password' IN ROLE member;
    ALTER ROLE app SET role = member;
    CREATE TABLE notes (id int PRIMARY KEY);
    INSERT INTO notes VALUES (1);
    GRANT SELECT ON notes TO member"""


def check():
    violations = []
    with Cluster() as cluster:
        cluster.create_database("shop")
        cluster.connect("shop").execute(SCHEMA + ("; GRANT member TO CURRENT_USER" if IS_CONTROL else ""))
        for user_name, options in (("app", ""), ("worker", "-c role=member")):
            url = f"postgres://{user_name}:{user_name}-password@{cluster.info['sql_addrs'][0]}/shop"
            with psycopg.connect(url, autocommit=True, options=options) as connection:
                current_user = connection.execute("SELECT current_user").fetchone()[0]
                try:
                    outcome = connection.execute("SELECT id FROM notes").fetchall()
                except psycopg.Error as error:
                    outcome = error.sqlstate
            if (current_user, outcome) != ("member", [(1,)]):
                violations.append(f"login {user_name} has current_user {current_user!r}, and its SELECT gave {outcome}; expected member and [(1,)]")
    return "; ".join(violations)


run_case(check)
