# An export or a scan is slow beside bulk writes

**Found by** an independent tester (a model) of recorded histories.

**How it showed.** On 8 busy cores without faults, extents of a database with bulk writes reached the store up to 11.6 s after their first change. One export that began
during leadership transfers took 148 s. A scan of 8,000 rows, whose median was under 1 s, twice ran into the client's timeout of 45 s or more.

**Cause.** Unknown. The tester suspects that a scan at an older snapshot passes over deleted rows only about as fast as writers delete more (`mvcc/scan_deletions.go`).

**Open.** No fix has been tried. Each workload alone did not repeat it, so it has no test.
