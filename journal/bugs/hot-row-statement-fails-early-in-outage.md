# An update of a hot row failed early in an outage

**Found by** an independent tester (a model) of the fixes, whose history checker reported `57P03` before 10 s. A repetition with two fault injectors gave 77 such reports.
Those of microseconds were logins, whose wait the checker does not count. Those of two hot-row workloads took 7 to 94 ms, and were real.

**Cause.** A batch takes its members after it has waited for the row's lock, and gave all of them that wait's timeout. Statements behind a failed one
also shared its failure after only 2 s.

**Fix.** After `57P03`, a batch returns the members that have waited less than 10 s to the queue. Each queued statement is refused 10 s after its own arrival.

**Test.** `TestNewStatementDoesNotShareTheTimeoutOfItsBatch`.
