"""A role's READ ONLY block gets 42501 after the drop of a column that was granted to it, although its query does not read that column.

PostgreSQL 17 and 063643c6 return the row.
Promise: docs/sql.md says that such a block keeps its schema and rows.
Cause: LosesReadPrivilege takes a dropped column as a lost column privilege. CONTROL=1 drops the column before the block begins.
"""
from cluster import IS_CONTROL, Cluster, run_case
from read_only_block_steps import list_query_results

VARIANT = ("REVOKE SELECT ON note FROM member; GRANT SELECT (id, body) ON note TO member", "ALTER TABLE note DROP body", "SELECT id FROM note")


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        (result,) = list_query_results(cluster, [VARIANT], changes_before_block=IS_CONTROL)
    if result != [(1,)]:
        return f"expected [(1,)], got {result}"


run_case(check)
