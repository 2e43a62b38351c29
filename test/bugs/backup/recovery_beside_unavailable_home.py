"""Promise: `backup restore` returns the state of the last snapshot.

`range recover --skip-restore` discards a row of a database's last range while its home range has no majority either. Without a new base
image, the backup keeps that row. Without that flag, the database and the backup both keep it. CONTROL=1 loses no commit.
"""
from cluster import run_case
from recovered_part_steps import check_restore_after_recovery

run_case(lambda: check_restore_after_recovery(restarts_survivor=False, gap_timeout=60))
