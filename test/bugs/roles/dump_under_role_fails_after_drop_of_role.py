"""`pg_dump --role` fails with 40001 if a role of which its BYPASSRLS role is a member is dropped or revoked, though that role has no privilege.

The database needs one table with row security. PostgreSQL 17 and 063643c6 complete the dump.
Promise: docs/sql.md says that pg_dump does not fail because of a migration. docs/roles.md recommends --role with BYPASSRLS, and allows 40001
only after a loss of access, or a replaced function or view.
Cause: compareAccessRules takes any read of the catalog as a call of pg_has_role, and tests Table.RowSecurity even if no policy applies to the role.
CONTROL=1 drops a role of which the dump's role is no member.
"""
import subprocess

from cluster import IS_CONTROL, Cluster, run_case

# The rows of archive exceed the pipe's buffer, so pg_dump blocks before it copies note.
SCHEMA = """
CREATE ROLE exporter BYPASSRLS; CREATE ROLE tenant; CREATE ROLE visitor; GRANT exporter TO CURRENT_USER; GRANT tenant TO exporter;
CREATE TABLE archive AS SELECT repeat('x', 1000) AS body FROM generate_series(1, 1000);
CREATE TABLE note (id int); ALTER TABLE note ENABLE ROW LEVEL SECURITY; GRANT SELECT ON archive, note TO exporter
"""


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        owner = cluster.connect("shop")
        owner.execute(SCHEMA)
        with subprocess.Popen(["pg_dump", "--role=exporter", cluster.get_url("shop")], stdout=subprocess.PIPE, stderr=subprocess.PIPE) as dump:
            assert any(line.startswith(b"COPY public.archive") for line in dump.stdout)
            owner.execute("DROP ROLE visitor" if IS_CONTROL else "DROP ROLE tenant")
            _, error_output = dump.communicate()
        return f"expected exit status 0, got {dump.returncode}: {error_output.decode()}" if dump.returncode else None


run_case(check)
