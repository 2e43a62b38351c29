# A reverse scan starves beside updates

**Found by** an independent tester (a model).

**How it shows.** A reverse index scan of 160,000 rows does not end within 40 s beside two clients that update the indexed column. A forward one takes about 5 s.

**Cause.** A reply restores at most 256 deleted rows, after its scan has stepped over all tombstones ahead of it. So the work was quadratic, unless a cached page spanned the tombstones. Writes kept invalidating that page.

**Fix.** If its index has had deletions since a snapshot that is over 1 s old, a scan first finds the 256th deletion ahead in the history, and ends its reply there. That bounds the tombstones of the scan and of a page's fill, in
both directions. The age only keeps this work out of short queries, and decides no result. A scan with a limit below 64 rows is exempt too.

**Cost.** Such a scan reads the history twice. For 60,000 deleted rows, the modelled cost per row fell from 64 to 0.8 µs in reverse, and rose from 0.5 to 0.7 µs forward.

**Tests.** `TestScanOfDeletedRowsCostsInProportionToThem`, and test/bugs/containment/reverse_scan_starves_beside_updates.

## Open

The case passed with the fix, but failed both later runs, beside other tests: scans of increasing size took about 10 s, 25 s and over 40 s. Whether load or a later change is the cause was not examined.
