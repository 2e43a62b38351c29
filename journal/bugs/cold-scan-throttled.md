# A change of leader throttled a database at a third of its budget

**Found by** an independent tester (a model) of containment. After `transfer-leadership`, a scan cost 3,870 RU instead of 239, and the next four got `53400`.

**Cause.** The database paid for filling the new leader's cache of scanned rows.

**Fix.** In a leadership's first minute, such fills are free, up to 40,000 RU per database and range. They still count as load for placement and scheduling.

**Tests.** test/bugs/containment/cold_scan_throttled.
