"""A block's read does not wait for an uncommitted write of a row that a policy with an uncorrelated subquery hides.

Promise (docs/roles.md): a role sees only the rows that its policies allow.
CONTROL=1 commits the owner's write first.
"""
from cluster import run_case
from policy_subquery_steps import read_hidden_row

run_case(lambda: read_hidden_row("author IN (SELECT name FROM friend)"))
