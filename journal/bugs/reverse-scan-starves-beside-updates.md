# A reverse scan starves beside updates

**Found by** an independent tester (a model).

**How it shows.** A reverse index scan of 160,000 rows does not end within 40 s beside two clients that update the indexed column. A forward one takes about 5 s.

**Cause.** A reply restores at most 256 deleted rows, after its scan has stepped over all tombstones ahead of it. So the work was quadratic, unless a cached page spanned the tombstones. Writes kept invalidating that page.

**Fix.** If its index has had deletions since a snapshot that is over 1 s old, a scan first reads the history ahead of it, up to the 256th row that it would restore or the cost of one reply, and ends its reply there.
That bounds the tombstones of the scan and of a page's fill, in both directions. History that wholly precedes the snapshot sets no limit.
The age only keeps this work out of short queries, and decides no result. A scan with a limit below 64 rows is exempt too.

**Failed attempt.** Ending the reply at the 256th deletion of any kind [caused a regression](old-scan-pages-through-earlier-deletions.md). It also made each scan of this case slower than the last, so the case failed on a loaded machine.

**Cost.** Such a scan reads the history twice, which can double the cost of a reply.

**Tests.** `TestScanOfDeletedRowsCostsInProportionToThem`, and test/bugs/containment/reverse_scan_starves_beside_updates.
