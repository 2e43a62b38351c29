# A statement failed after its commit

**Found by** an independent tester (a model) of containment. An autocommit `UPDATE ... RETURNING` got `57014`, `53200` or `53400` and had
committed, so a retry applied it twice.

**Cause.** A patch and a forwarded statement format their rows after the commit. Formatting over 64 KiB steps the meter, which panics with the
statement's timeout or limit. The watchdog could interrupt the work after any commit in the same way.

**Fix.** Each commit sets `Meter.SetCommitted`, after which no cancellation, budget or interrupt ends the statement. The runner reports any
error that still follows as `40003`. Formatting without a meter was rejected: a stored row of 32 KiB can print as hundreds of megabytes.

**Cost.** A committed result that does not fit in the database's query memory gives `40003`.

**Tests.** `TestCommittedStatementReportsItsCommit`, test/bugs/containment/failed_update_has_committed.
