# A limit's panic skipped a session's cleanup

**Found by** an independent tester (a model) of containment. A `WITH HOLD` or PL/pgSQL cursor that failed with `53200` left 114 MiB charged to
its database and to the node until a restart.

**Cause.** A limit or a timeout can end a statement by a panic, and the cleanup ran only for a returned error. A review of the session's
code found the same in three more places: a failed `PREPARE` kept its statement, a failed portal stayed started, and the error of a panic was
not verified against the current schema. It also found that a cursor whose `FETCH` failed while formatting skipped those rows after `ROLLBACK TO`.

**Fix.** The cleanups are deferred, and a panic becomes an ordinary error before it is verified. A portal whose rows were lost gives
`55000`, as in PostgreSQL.

**Cost.** None.

**Tests.** `TestCursorThatFailsToOpenReleasesItsRows`, `TestCursorDoesNotSkipTheRowsOfAFailedFetch`,
test/bugs/containment/cursor_memory_account_leak.
