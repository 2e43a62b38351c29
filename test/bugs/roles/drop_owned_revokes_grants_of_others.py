"""DROP OWNED by a member of a role leaves the privileges that the table's owner has granted to that role, as in PostgreSQL (docs/roles.md).

CONTROL=1 uses REVOKE ALL instead.
"""
import contextlib

import psycopg
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
    CREATE ROLE member;
    CREATE ROLE ada LOGIN PASSWORD 'role-password' IN ROLE member;
    CREATE ROLE bob LOGIN PASSWORD 'role-password' IN ROLE member;
    CREATE TABLE notes (id int PRIMARY KEY);
    INSERT INTO notes VALUES (1);
    GRANT SELECT ON notes TO member"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        owner = cluster.connect("shop")
        owner.execute(SCHEMA)
        ada, bob = (psycopg.connect(f"postgres://{name}:role-password@{cluster.info['sql_addrs'][0]}/shop", autocommit=True) for name in ("ada", "bob"))
        bob.execute("SELECT id FROM notes")
        with contextlib.suppress(psycopg.errors.InsufficientPrivilege):
            ada.execute("REVOKE ALL ON notes FROM member" if IS_CONTROL else "DROP OWNED BY member")
        try:
            bob.execute("SELECT id FROM notes")
        except psycopg.errors.InsufficientPrivilege:
            access_list = owner.execute("SELECT relacl::text FROM pg_class WHERE relname = 'notes'").fetchone()[0]
            return f"after DROP OWNED BY member as ada, bob gets 42501, and the access list of notes is {access_list}"


run_case(check)
