"""A large insert that ends in ROLLBACK sees no orphan of its own (docs/guarantees.md: every transaction is serializable)."""
from cluster import run_case
from deleted_parent_steps import check_deleted_parent

run_case(lambda: check_deleted_parent(row_count=6000))
