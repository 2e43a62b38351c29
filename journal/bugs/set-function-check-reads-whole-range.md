# The check of a set function's scan ignored `LIMIT`

**Found by** an independent tester (a model) of recent changes. It was a regression of [an earlier fix](set-function-misses-callers-writes.md); b8828e1 is right.

**How it showed.** 1,000 subqueries `id > g ORDER BY id LIMIT 1` on 50,000 rows took 28 s if the function's caller inserted into that table. A write beyond the limit gave `0A000`.

**Cause.** Each start of a scan read its whole range twice.

**Fix.** A scan of one range whose consumer expects to stop checks each part when it fetches it, against the writes as of its start. That took 0.7 s, and b8828e1 0.04 s.

**Cost.** Such a scan uses no cache and no filter in storage.

**Test.** `TestSetFunctionIgnoresWritesThatItDoesNotRead`, whose inserts lie in the range but beyond the limit.
