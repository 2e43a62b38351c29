"""Promise (docs/backup.md): every commit reaches a store within 10 s. The three oldest of nine storage nodes get another --backup-url."""
from cluster import run_case
from partial_store_change import check_partial_change

run_case(lambda: check_partial_change(slice(0, 3)))
