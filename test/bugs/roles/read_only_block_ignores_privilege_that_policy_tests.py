"""A role's open READ ONLY block first reads a table after a REVOKE has hidden its rows, and still gets them.

The policy tests a privilege other than SELECT, or a third role's membership in the current role. PostgreSQL 17 returns no row.
Promise: docs/roles.md says that policies behave as in PostgreSQL 17, and that such a block ignores only later grants.
Cause: has_table_privilege records no test, and LosesReadPrivilege compares only SELECT. RecordMembershipTest omits other members.
CONTROL=1 makes each change before the block begins.
"""
from cluster import IS_CONTROL, Cluster, run_case
from read_only_block_steps import list_query_results

POLICY = "ALTER TABLE note ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON note USING "
VARIANTS = [
    ("GRANT UPDATE ON note TO member; " + POLICY + "(has_table_privilege('note', 'update'))", "REVOKE UPDATE ON note FROM member", "SELECT id FROM note"),
    ("CREATE ROLE author IN ROLE member; UPDATE note SET body = 'author'; " + POLICY + "(pg_has_role(body, current_user, 'member'))",
     "REVOKE member FROM author", "SELECT id FROM note"),
]


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        results = list_query_results(cluster, VARIANTS, changes_before_block=IS_CONTROL)
    return "; ".join(f"expected no row, 40001 or 42501 after {variant[1]}, got {result}"
                     for variant, result in zip(VARIANTS, results, strict=True) if result not in ([], "40001", "42501"))


run_case(check)
