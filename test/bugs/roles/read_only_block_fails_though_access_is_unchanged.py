"""A role's open READ ONLY block gets 40001 after DDL that takes no access from it. PostgreSQL 17 and 063643c6 return the row.

Promise: docs/roles.md allows 40001 only after a loss of access, a replaced function or view, or a change of one of the block's roles that
it may have tested.
Causes, in the order of VARIANTS:
- compareRoles takes any read of the catalog as a test of each membership. That also fails pg_dump --enable-row-security.
- isSameStoredText rejects the text of a view after the rename of a column of its JOIN ... USING.
CONTROL=1 makes each change before the block begins.
"""
from cluster import IS_CONTROL, Cluster, run_case
from read_only_block_steps import list_query_results

POLICY = "ALTER TABLE note ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON note USING (tenant = 1)"
VARIANTS = [
    ("CREATE ROLE unused ROLE member; " + POLICY, "DROP ROLE unused", "SELECT id FROM note WHERE current_schema() = 'public'"),
    ("CREATE TABLE account AS SELECT 1 AS tenant; CREATE VIEW joined AS SELECT id FROM note JOIN account USING (tenant)",
     "ALTER TABLE note RENAME tenant TO tenant_id", "SELECT id FROM joined"),
]


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        results = list_query_results(cluster, VARIANTS, changes_before_block=IS_CONTROL)
    return "; ".join(f"expected [(1,)] after {variant[1]}, got {result}" for variant, result in zip(VARIANTS, results, strict=True) if result != [(1,)])


run_case(check)
