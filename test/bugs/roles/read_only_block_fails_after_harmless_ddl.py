"""A role's READ ONLY block gets 40001 or 42501 after DDL that replaces no view or function, and takes no row or privilege that its query needs.

The most common trigger is the rename of a column that a view selects. PostgreSQL 17 and 063643c6 return the row in every variant.
Promise: docs/sql.md says that such a block keeps its schema and rows. docs/roles.md allows an error only after a loss of access to a used
object, or once a function or view is replaced or dropped.
Causes, in the order of VARIANTS:
1, 2. isSameStoredText requires equal token counts, but the rename of a selected column adds an alias.
3, 4. compareAccess tests the schema of every used type for the session's role, even if only a view or a definer function has named it.
CONTROL=1 makes each change before the block begins.
"""
from cluster import IS_CONTROL, Cluster, run_case
from read_only_block_steps import list_query_results

POLICY = "ALTER TABLE note ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON note USING "
PRIVATE_SCHEMA = "CREATE SCHEMA private; GRANT USAGE ON SCHEMA private TO member; ALTER TYPE state SET SCHEMA private; "
REVOKE_USAGE, RENAME_COLUMN = "REVOKE USAGE ON SCHEMA private FROM member", "ALTER TABLE note RENAME tenant TO tenant_id"
READ_VIEW, READ_TABLE = "SELECT id FROM exposed", "SELECT id FROM note"
VARIANTS = [
    ("CREATE VIEW exposed AS SELECT id, tenant FROM note", RENAME_COLUMN, READ_VIEW),
    ("CREATE TABLE membership AS SELECT 1 AS tenant; " + POLICY + "(1 IN (SELECT tenant FROM membership))",
     "ALTER TABLE membership RENAME tenant TO tenant_id", READ_TABLE),
    (PRIVATE_SCHEMA + "CREATE VIEW exposed AS SELECT id FROM note WHERE state = 'open'", REVOKE_USAGE, READ_VIEW),
    (PRIVATE_SCHEMA + "CREATE FUNCTION get_id() RETURNS int SECURITY DEFINER LANGUAGE plpgsql AS 'DECLARE state private.state; BEGIN RETURN 1; END'",
     REVOKE_USAGE, "SELECT get_id()"),
]


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        results = list_query_results(cluster, VARIANTS, changes_before_block=IS_CONTROL)
    return "; ".join(f"variant {index + 1}: expected [(1,)], got {result}" for index, result in enumerate(results) if result != [(1,)])


run_case(check)
