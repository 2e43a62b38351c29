"""A role's open READ ONLY block still gets a row that a new policy hides, if that policy's text reuses a renamed enum label or column name.

Promise: docs/roles.md says that such a block's statements can get 40001 for a policy once its role loses access.
Causes, in the order of VARIANTS:
1. MayLoseRows matches policies of different OIDs, and isSameStoredText accepts equal texts although a label now names another enum value.
2. isSameStoredText accepts both the old and the new name for each token, so it matches different expressions after two columns have swapped names.
CONTROL=1 makes each change before the block begins.
"""
from cluster import IS_CONTROL, Cluster, run_case
from read_only_block_steps import list_query_results

POLICY = "ALTER TABLE note ADD level int DEFAULT 2, ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON note USING "
LABEL_REUSE = "BEGIN; ALTER TYPE state RENAME VALUE 'open' TO 'closed'; ALTER TYPE state ADD VALUE 'open'; COMMIT; "
COLUMN_SWAP = "ALTER TABLE note RENAME tenant TO former; ALTER TABLE note RENAME level TO tenant; ALTER TABLE note RENAME former TO level; "
QUERY = "SELECT id FROM note"
VARIANTS = [
    (POLICY + "(state = 'open')", LABEL_REUSE + "DROP POLICY own ON note; CREATE POLICY own ON note USING (state = 'open')", QUERY),
    (POLICY + "(level + tenant > 0 AND tenant < level)", COLUMN_SWAP + "ALTER POLICY own ON note USING (tenant + level > 0 AND tenant < level)", QUERY),
]


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        results = list_query_results(cluster, VARIANTS, changes_before_block=IS_CONTROL)
    return "; ".join(f"expected 40001 or no rows for variant {number}, got {result}"
                     for number, result in enumerate(results, 1) if result not in ("40001", []))


run_case(check)
