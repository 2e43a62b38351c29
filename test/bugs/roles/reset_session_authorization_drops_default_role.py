"""SET SESSION AUTHORIZATION DEFAULT returns to the role with which the connection has started, as in PostgreSQL 17 (docs/roles.md).

An app connects as the owner with "options=-c role=member", so that policies apply to all of its statements. Its pool resets a returned
connection with the steps that PostgreSQL documents for DISCARD ALL. The next user must not see the rows that policies hide.
CONTROL=1 resets with DISCARD ALL.
"""
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
    CREATE ROLE member;
    GRANT member TO CURRENT_USER;
    CREATE TABLE notes (id int PRIMARY KEY, author text);
    INSERT INTO notes VALUES (1, 'ada'), (2, 'bob');
    GRANT SELECT ON notes TO member;
    ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own ON notes USING (author = current_setting('request.user_id'))"""
RESET_STATEMENTS = ["DISCARD ALL"] if IS_CONTROL else [
    "SET SESSION AUTHORIZATION DEFAULT; RESET ALL; CLOSE ALL; UNLISTEN *; SELECT pg_advisory_unlock_all(); DISCARD SEQUENCES; DISCARD TEMP",
    "RESET SESSION AUTHORIZATION"]


def read_notes(connection):
    connection.execute("SET request.user_id = 'ada'")
    return connection.execute("SELECT current_user::text, author FROM notes ORDER BY id").fetchall()


def check():
    violations = []
    with Cluster() as cluster:
        cluster.create_database("shop")
        cluster.connect("shop").execute(SCHEMA)
        for statement in RESET_STATEMENTS:
            with cluster.connect("shop", options="-c role=member") as connection:
                expected = read_notes(connection)
                if expected != [("member", "ada")]:
                    raise RuntimeError(f"before the reset, the connection read {expected}")
                connection.execute(statement)
                if (actual := read_notes(connection)) != expected:
                    violations.append(f"after {statement.split(';')[0]}, the connection read {actual}, expected {expected}")
    return "; ".join(violations)


run_case(check)
