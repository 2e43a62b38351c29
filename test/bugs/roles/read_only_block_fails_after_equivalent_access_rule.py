"""A role's READ ONLY block gets 40001 after DDL that leaves the rows of its view or policy unchanged.

PostgreSQL 17 and 063643c6 return the row in every variant.
Promise: docs/sql.md says that such a block keeps its schema and rows.
Causes, in the order of VARIANTS:
1. isSameStoredText requires equal literals, which the rename of an enum's label changes.
2. isNameReused takes an overload as a reuse of the name.
3. MayLoseRows compares Policy.Dependencies, which include those of WITH CHECK.
CONTROL=1 makes each change before the block begins.
"""
from cluster import IS_CONTROL, Cluster, run_case
from read_only_block_steps import list_query_results

POLICY = "ALTER TABLE note ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON note USING "
READ_VIEW, READ_TABLE = "SELECT id FROM exposed", "SELECT id FROM note"
VARIANTS = [
    ("CREATE VIEW exposed AS SELECT id FROM note WHERE state = 'open'", "ALTER TYPE state RENAME VALUE 'open' TO 'active'", READ_VIEW),
    ("CREATE FUNCTION get_id() RETURNS int RETURN 1; CREATE FUNCTION get_id(int) RETURNS int RETURN 2; CREATE VIEW exposed AS SELECT get_id() AS id",
     "ALTER FUNCTION get_id() RENAME TO get_first_id", READ_VIEW),
    (POLICY + "(tenant = 1)", "ALTER POLICY own ON note WITH CHECK (body <> '')", READ_TABLE),
]


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        results = list_query_results(cluster, VARIANTS, changes_before_block=IS_CONTROL)
    return "; ".join(f"variant {index + 1}: expected [(1,)], got {result}" for index, result in enumerate(results) if result != [(1,)])


run_case(check)
