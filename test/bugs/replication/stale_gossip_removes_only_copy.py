"""Promise (docs/operations.md): a survivor that has missed splits supplies all of its keys that have no newer survivor.

All three replicas of a right side are lost, and the other parts keep their majority. The survivor starts at once, while gossip still lists
the lost nodes as live. This is a race. CONTROL=1 starts it 40 s later.
"""

from cluster import IS_CONTROL, run_case
from unsplit_survivor_steps import LAST_RIGHT_SIDE_INDEX, check_recovery

run_case(lambda: check_recovery(LAST_RIGHT_SIDE_INDEX, 40 if IS_CONTROL else 0))
