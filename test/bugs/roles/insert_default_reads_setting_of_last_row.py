"""If an INSERT ... SELECT calls set_config for each row, the row's defaults and policies read that value (docs/roles.md).

CONTROL=1 sends one statement for each row.
"""
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
    CREATE ROLE member;
    GRANT member TO CURRENT_USER;
    CREATE TABLE notes (body text PRIMARY KEY, author text DEFAULT current_setting('request.user_id'));
    GRANT INSERT ON notes TO member;
    ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own ON notes USING (author = current_setting('request.user_id'))"""
STATEMENT = "INSERT INTO notes (body) SELECT 'note of ' || set_config('request.user_id', name, true) FROM unnest(%s::text[]) name"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        connection.execute("SET ROLE member")
        for names in [["ada"], ["bob"]] if IS_CONTROL else [["ada", "bob"]]:
            connection.execute(STATEMENT, (names,))
        connection.execute("RESET ROLE")
        actual = connection.execute("SELECT body, author FROM notes ORDER BY body").fetchall()
        expected = [("note of ada", "ada"), ("note of bob", "bob")]
        if actual != expected:
            return f"expected {expected}, got {actual}"


run_case(check)
