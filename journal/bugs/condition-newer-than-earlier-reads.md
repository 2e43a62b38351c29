# An insert succeeded in a newer state than its block had read

**Found by** a search over 1,000 seeds of `TestRandomBlocks` in the simulation, at seed 800.

**How it showed.** In a split database whose leaders crashed, no state explained a block's count together with the success of its next insert. A commit of writes would
have failed, but the client had seen both results.

**Cause.** Home granted the insert's lock, and the key's range then checked it in its latest state. If the locks were lost in between, a commit could delete the key and change
an earlier read. Nothing asked home again before the statement ended.

**Fix.** A check without locks reports whether a key may differ at the snapshot. The coordinator then presents its lock token to home again.

**Cost.** One more round trip if a checked key outside home has been written since the block's last request to home.

**Test.** `TestConditionOutsideHomeIsConsistentWithEarlierReads`.
