# Writes during a split count for its left side

**Found by** a script error of test/bugs/transactions-leads/orphan_of_proposed_parent, whose database never split.

**How it showed.** A database got 400 KB while a new cluster made its first 16 splits. In 14 of 100 starts on a busy machine, its range reported under 2 KB and so stayed
whole with `--max-range-bytes 256KiB`. At `b8828e1` this happened in none of 48 starts, although the mechanism is the same.

**Cause.** Placement measures the right side about two commits before the split is applied, and the left side keeps the rest. The error is what was written meanwhile.

**Attempt.** Measuring again at each retry left 8 of 100, and was undone. An exact size would have to be computed when the entry is applied, which changes replicated
state and its checksum.

**Not fixed.** No row is affected, and a range only splits that much later or earlier. The manual calls the size an estimate. The scripts that use ranges of 1 MiB
or less now wait for the first splits before they write.
