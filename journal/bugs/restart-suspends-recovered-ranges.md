# A restart suspends the ranges that were recovered from an old disk

**Found by** an independent tester (a model) of the fixes.

**How it showed.** After `range recover` from a disk that is known to be old, one restart of that node made every recovered range unavailable, and `range recover` refused them.

**Cause.** From reading the code: `replica.isRecovered` is only in memory, so the only member is suspended again, and still counts as a live majority.

**Open.** No fix has been tried.

**Test,** expected to fail: test/bugs/replication/restart_strands_recovered_ranges.
