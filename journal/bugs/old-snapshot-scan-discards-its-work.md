# A scan at an old snapshot discarded most of its work

**Found by** an independent tester (a model) of the history check.

**How it showed.** After 30 updates of an indexed column of 30,000 rows, a `READ ONLY` block's index scan did not end within 10 s, and used 295,000 RU.

**Cause.** A reply ended after 256 deletions, and dropped the rows that the scan had read beyond them. Those 256 included the entries that were inserted after the snapshot, each of which
also cost a lookup in every epoch.

**Fix.** Only visible rows count toward the 256, and the pass over the history is bounded by the same cost as the scan. It takes the value from the deleted record, and looks further only if the
span has a history of updates. In one run on a busy machine, the scan took 2.5 s and 43,000 RU for its 900,000 deletions.

**Test.** test/bugs/history/old_snapshot_scan_is_quadratic.
