"""A role's open READ ONLY block can still name a type after a REVOKE of USAGE on its schema. PostgreSQL 17 gives 42501.

Promise: docs/roles.md says that such a block ignores only later grants.
Cause: the block records the types that it uses, but not whether its own statement has named them, so compareAccess omits them.
CONTROL=1 revokes USAGE before the block begins.
"""
from cluster import IS_CONTROL, Cluster, run_case
from read_only_block_steps import list_query_results

SETUP = "CREATE SCHEMA private; GRANT USAGE ON SCHEMA private TO member; ALTER TYPE state SET SCHEMA private"
VARIANTS = [(SETUP, "REVOKE USAGE ON SCHEMA private FROM member", "SELECT 'open'::private.state")]


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        (result,) = list_query_results(cluster, VARIANTS, changes_before_block=IS_CONTROL)
    return None if result == "42501" else f"expected 42501, got {result}"


run_case(check)
