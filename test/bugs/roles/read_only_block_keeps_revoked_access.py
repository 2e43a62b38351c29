"""An open READ ONLY block ignores a REVOKE, a new policy and the revocation of a membership.

After each change is acknowledged, the block still reads all five rows, and in the last variant even executes SET LOCAL ROLE.
PostgreSQL 17 gives 42501, two rows and 42501. The rows are those of the block's snapshot, so no later write is exposed.

Promise: docs/roles.md says that privileges and policies behave as in PostgreSQL 17, except that a later policy gives such a block 40001.
Cause: privileges, policies and memberships are part of the catalog, which a READ ONLY block keeps from its first query.
CONTROL=1 makes each change before the block begins.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE ROLE analyst;
GRANT analyst TO CURRENT_USER;
CREATE TABLE note (id int PRIMARY KEY);
INSERT INTO note SELECT generate_series(1, 5);
GRANT SELECT ON note TO analyst;
"""
EXPECTED_BY_CHANGE = {
    "REVOKE SELECT ON note FROM analyst": "42501",
    "ALTER TABLE note ENABLE ROW LEVEL SECURITY; CREATE POLICY first_rows ON note USING (id <= 2)": 2 if IS_CONTROL else "40001",
    "REVOKE analyst FROM CURRENT_USER": "42501"}


def count_rows_after_change(cluster, name, change):
    """Returns the row count, or the SQLSTATE."""
    cluster.create_database(name)
    with cluster.connect(name) as owner, cluster.connect(name) as reader:
        owner.execute(SCHEMA)
        if IS_CONTROL:
            owner.execute(change)
        reader.execute("BEGIN READ ONLY")
        reader.execute("SELECT 1")
        if not IS_CONTROL:
            owner.execute(change)
        try:
            reader.execute("SET LOCAL ROLE analyst")
            return reader.execute("SELECT count(*) FROM note").fetchone()[0]
        except (psycopg.errors.InsufficientPrivilege, psycopg.errors.SerializationFailure) as error:
            return error.sqlstate


def check():
    violations = []
    with Cluster() as cluster:
        for index, (change, expected) in enumerate(EXPECTED_BY_CHANGE.items()):
            actual = count_rows_after_change(cluster, f"shop_{index}", change)
            if actual != expected:
                violations.append(f"after {change}: expected {expected}, got {actual}")
    return "; ".join(violations) or None


run_case(check)
