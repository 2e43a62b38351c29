"""Promise: `backup restore` returns the state of the last snapshot.

`range recover` discards a row of a database's last range while its home range has no majority. The home range then regains its
majority without a recovery. Unless the survivor's node requests a new base image then, the backup keeps that row. CONTROL=1 loses no commit.
"""
from cluster import run_case
from recovered_part_steps import check_restore_after_recovery

run_case(lambda: check_restore_after_recovery(restarts_survivor=False, gap_timeout=60))
