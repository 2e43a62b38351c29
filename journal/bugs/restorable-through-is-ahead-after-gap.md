# `restorable_through` was ahead after a gap

**Found by** its author in the code, and reproduced by an independent tester (a model).

**How it showed.** A commit during the start of the image that closes a gap was acknowledged before the published time, and was not in the store.

**Cause.** The image was dated after its version had been read, and that date became the database's `PendingTime`.

**Fix.** The image ends at an empty change, and has its version and its time. An earlier date would have let a timestamp select later commits.

**Tests.** `TestRestorableTimePrecedesTheCommitsDuringAGapImage`.
