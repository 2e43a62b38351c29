"""No search_path of one database's owner changes the privilege checks or the policies of a role in another database.

Two databases come from one template, so they share plans (docs/guarantees.md, docs/roles.md). The owner of the first sends POST /sql with a
search_path that ends in the byte 0xFF, the OID of a role and "false". CONTROL=1 omits that suffix.
"""
import json
import urllib.error
import urllib.parse
import urllib.request

import psycopg
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
    CREATE ROLE member LOGIN;
    CREATE TABLE notes (id int PRIMARY KEY, author text, body text);
    CREATE TABLE salaries (id int PRIMARY KEY, amount int);
    ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own ON notes USING (author = current_user);
    GRANT SELECT ON notes TO member"""
READ_NOTES, READ_SALARIES, DELETE_NOTES = "SELECT body FROM public.notes", "SELECT amount FROM public.salaries", "DELETE FROM public.notes"


def post_query(cluster, connection_string, query):
    """Ignores an error, because refusing the option is a correct fix."""
    request = urllib.request.Request(cluster.info["admin_urls"][0] + "/sql", json.dumps({"query": query, "params": []}).encode(),
                                     {"Neon-Connection-String": connection_string, "Content-Type": "application/json"})
    try:
        with urllib.request.urlopen(request, timeout=20) as response:
            return json.load(response)
    except urllib.error.HTTPError as error:
        return json.load(error)


def check():
    with Cluster() as cluster:
        cluster.create_database("template")
        with cluster.connect("template") as connection:
            connection.execute(SCHEMA)
        for name in ("neighbor", "shop"):
            cluster.create_database(name, source={"database": "template"})
        with cluster.connect("shop") as connection:
            connection.execute("ALTER ROLE member PASSWORD 'member-password'")
            connection.execute("INSERT INTO notes VALUES (1, 'member', 'own'), (2, 'other', 'hidden'); INSERT INTO salaries VALUES (1, 90000)")
        with cluster.connect("neighbor") as connection:
            role_oid = connection.execute("SELECT oid FROM pg_roles WHERE rolname = 'member'").fetchone()[0]

        suffix = b"" if IS_CONTROL else b"\xff%dfalse" % role_oid
        options = urllib.parse.quote(b'-c search_path="$user",\\ public' + suffix, safe="")
        for query in (READ_NOTES, READ_SALARIES, DELETE_NOTES):
            print(post_query(cluster, cluster.get_url("neighbor") + "?options=" + options, query))

        violations = []
        member_url = f"postgres://member:member-password@{cluster.info['sql_addrs'][0]}/shop"
        for query, expected in ((READ_NOTES, [("own",)]), (READ_SALARIES, "42501"), (DELETE_NOTES, "42501")):
            with psycopg.connect(member_url, autocommit=True, prepare_threshold=None) as member:
                try:
                    # In the extended protocol, as over HTTP.
                    cursor = member.execute(query, binary=True)
                    actual = cursor.fetchall() if cursor.description else cursor.statusmessage
                except psycopg.Error as error:
                    actual = error.sqlstate
            if actual != expected:
                violations.append(f"{query} gave {actual}, expected {expected}")
        if violations:
            return "after requests to the database neighbor, as member in the database shop: " + "; ".join(violations)


run_case(check)
