"""A block's read gets 55P03 for an uncommitted write of a row that a policy with a correlated subquery hides, which reveals that row.

Promise (docs/roles.md): a role sees only the rows that its policies allow.
Cause: storage cannot test the subquery, so the read's lock conflicts with every write of its key.
CONTROL=1 commits the owner's write first.
"""
from cluster import run_case
from policy_subquery_steps import read_hidden_row

run_case(lambda: read_hidden_row("EXISTS (SELECT FROM friend WHERE name = author)"))
