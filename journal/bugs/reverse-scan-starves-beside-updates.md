# A reverse scan starves beside updates

**Found by** an independent tester (a model).

**How it shows.** A reverse index scan of 160,000 rows does not end within 40 s beside two clients that update the indexed column. A forward one takes about 5 s.

**Cause,** as read in the code. A reply restores at most 256 deleted rows, after its scan has stepped over all tombstones ahead of it.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/containment/reverse_scan_starves_beside_updates.
