"""A role's open READ ONLY block reads a column after the REVOKE of its privilege, if that column is also dropped or replaced.

It does so even if the role has no privilege left on the table. PostgreSQL 17 gives 42501 or 42703.
Promise: docs/roles.md says that privileges behave as in PostgreSQL 17, and that such a block ignores only later grants.
Cause: LosesReadPrivilege skips each dropped column, even if the statement reads it or the role has lost SELECT on the table.
CONTROL=1 makes each change before the block begins.
"""
from cluster import IS_CONTROL, Cluster, run_case
from read_only_block_steps import list_query_results

QUERY = "SELECT body FROM note"
REPLACEMENT = "ALTER TABLE note RENAME body TO former; ALTER TABLE note ADD body text; UPDATE note SET body = former; ALTER TABLE note DROP former"
VARIANTS = [
    ("", "REVOKE SELECT ON note FROM member; GRANT SELECT (id, tenant, state) ON note TO member; " + REPLACEMENT, QUERY),
    ("REVOKE SELECT ON note FROM member; GRANT SELECT (body) ON note TO member", "REVOKE ALL ON note FROM member; ALTER TABLE note DROP body", QUERY),
]


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        results = list_query_results(cluster, VARIANTS, changes_before_block=IS_CONTROL)
    return "; ".join(f"expected 42501, 42703 or 40001 after {variant[1]}, got {result}"
                     for variant, result in zip(VARIANTS, results, strict=True) if result not in ("42501", "42703", "40001"))


run_case(check)
