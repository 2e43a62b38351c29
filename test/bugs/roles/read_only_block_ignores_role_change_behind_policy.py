"""A role's open READ ONLY block first reads a table after a change of a role has hidden its rows, and still gets them.

The policy tests an ADMIN OPTION or a membership of session_user, or compares current_user with a name. PostgreSQL 17 returns no row.
Promise: docs/roles.md says that policies behave as in PostgreSQL 17, that such a block ignores only later grants, and that a session loses
all privileges once the role of its SET ROLE is renamed.
Cause: LosesMembership omits the ADMIN OPTION.
compareAccessRules compares only the memberships of usedRoleOIDs, which lacks the login, and compareAccess compares no role's name.
CONTROL=1 makes each change before the block begins.
"""
from cluster import IS_CONTROL, Cluster, run_case
from read_only_block_steps import list_query_results

POLICY = "ALTER TABLE note ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON note USING "
VARIANTS = [
    ("CREATE ROLE staff; GRANT staff TO member WITH ADMIN OPTION; " + POLICY + "(pg_has_role('staff', 'member with admin option'))",
     "REVOKE ADMIN OPTION FOR staff FROM member", "SELECT id FROM note"),
    ("CREATE ROLE manager; GRANT manager TO CURRENT_USER; " + POLICY + "(pg_has_role(session_user, 'manager', 'usage'))",
     "REVOKE manager FROM CURRENT_USER", "SELECT id FROM note"),
    (POLICY + "(current_user = 'member')",
     "ALTER ROLE member RENAME TO former; CREATE ROLE member; GRANT member TO CURRENT_USER; GRANT SELECT ON settings TO member", "SELECT id FROM note"),
]


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        results = list_query_results(cluster, VARIANTS, changes_before_block=IS_CONTROL)
    return "; ".join(f"expected no row, 40001 or 42501 after {variant[1]}, got {result}"
                     for variant, result in zip(VARIANTS, results, strict=True) if result not in ([], "40001", "42501"))


run_case(check)
