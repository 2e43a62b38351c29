"""A lateral subquery that follows set_config reads the rows that the policy shows to that row's user (docs/roles.md).

CONTROL=1 sends one statement for each user.
"""
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
    CREATE ROLE member;
    GRANT member TO CURRENT_USER;
    CREATE TABLE notes (id int PRIMARY KEY, author text, body text);
    INSERT INTO notes VALUES (1, 'ada', 'note of ada'), (2, 'bob', 'note of bob');
    GRANT SELECT ON notes TO member;
    ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own ON notes USING (author = current_setting('request.user_id'))"""
QUERY = """
    SELECT name, digest FROM unnest(%s::text[]) name,
        LATERAL set_config('request.user_id', name, true) user_id,
        LATERAL (SELECT string_agg(body, ', ') AS digest FROM notes WHERE user_id IS NOT NULL) own_notes"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        connection.execute("SET ROLE member; SET request.user_id = 'nobody'")
        batches = [["ada"], ["bob"]] if IS_CONTROL else [["ada", "bob"]]
        actual = [row for names in batches for row in connection.execute(QUERY, (names,))]
        expected = [("ada", "note of ada"), ("bob", "note of bob")]
        if actual != expected:
            return f"expected {expected}, got {actual}"


run_case(check)
