# `range recover` deleted the unsaved rows of ranges that had survived

**Found by** an independent tester (a model).

**How it showed.** The home range of a split database had an outdated survivor. The restore replaced 40 acknowledged updates, some in ranges with a majority, and made no copy.

**Cause.** Only home was asked for unsaved changes, and only if it was not behind the backup.

**Fix.** If home is behind or has no copy, the `NAME-unsaved-*` database gets the saved state, with the surviving rows of every other range that is not known to be older.

**Cost.** The version of a range with a majority is not in the plan, so the copy may equal the backup. It can hold parts of transactions. A commit that only home could have decided is missing from it.

**Tests.** `TestOverlayStateReplacesExactlyItsSpans`. In test/bugs/operations: recover_drops_unsaved_rows_of_serving_ranges and recover_without_home_drops_unsaved_rows.
