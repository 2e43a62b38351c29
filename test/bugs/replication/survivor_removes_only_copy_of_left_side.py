"""Promise (docs/operations.md): a survivor that has missed splits supplies all of its keys that have no newer survivor.

All three replicas of the left side, which keeps the range ID, are lost, and the right sides keep their majority. The survivor starts 30 s later.
CONTROL=1 loses a right side instead.
"""

from cluster import IS_CONTROL, run_case
from unsplit_survivor_steps import LAST_RIGHT_SIDE_INDEX, LEFT_SIDE_INDEX, check_recovery

run_case(lambda: check_recovery(LAST_RIGHT_SIDE_INDEX if IS_CONTROL else LEFT_SIDE_INDEX, 30))
