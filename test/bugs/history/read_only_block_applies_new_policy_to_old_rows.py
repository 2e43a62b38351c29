"""A role's READ ONLY block sees half of a transaction: its new policy, and the rows from before it.

One transaction swaps two teams' IDs in the rows and in the policy, so the role sees only its own row in every committed state. A block
whose first query preceded that commit returns the other team's row in place of its own. 063643c6 returns its own row.
PostgreSQL 17 also returns the other team's row, because its catalog is not read at the snapshot; it makes none of these promises.

Promise: docs/guarantees.md, sections 2 and 3: transactions are serializable, and no query sees half of a transaction's DDL. docs/sql.md:
a READ ONLY block keeps the schema and the rows of its first query. docs/roles.md allows 40001 for a changed policy.
Cause: checkLatestAccess returns errAccessChanged, which runs the statement again under the latest catalog at the old snapshot.
That catalog can also grant rows that the old one hid.
CONTROL=1 commits the transaction before the block begins.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE ROLE red_team;
GRANT red_team TO CURRENT_USER;
CREATE TABLE note (id int PRIMARY KEY, team_id int, body text);
INSERT INTO note VALUES (1, 1, 'red'), (2, 2, 'blue');
ALTER TABLE note ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_rows ON note TO red_team USING (team_id = 1);
GRANT SELECT ON note TO red_team;
"""
MIGRATION = "UPDATE note SET team_id = 3 - team_id; ALTER POLICY own_rows ON note USING (team_id = 2)"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as owner, cluster.connect("shop") as reader:
            owner.execute(SCHEMA)
            if IS_CONTROL:
                owner.execute(MIGRATION)
            reader.execute("SET ROLE red_team")
            reader.execute("BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY")
            reader.execute("SELECT 1")
            if not IS_CONTROL:
                owner.execute(MIGRATION)
            try:
                rows = reader.execute("SELECT body FROM note").fetchall()
            except psycopg.errors.SerializationFailure:
                return None
    return None if rows == [("red",)] else f"expected [('red',)] or 40001, got {rows}"


run_case(check)
