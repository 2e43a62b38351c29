# The refusal of a stall outlives a routine's commit

**Found by** reading the code, after `TestRoutineWaitsForTheBudgetOnlyBeforeFurtherStatements` got `53400` under the race detector on busy cores.

**How it showed.** Only in a unit test. A routine could get `53400` right after a large `COMMIT` that had succeeded, without further work.

**Cause.** The watchdog reports a stall, such as the encoding of a large commit, from another goroutine. A refusal that arrived after the commit was sent
stayed in the meter, and ended the statement at its next step.

**Fix.** A routine's `COMMIT` or `ROLLBACK` cancels the refusals of all earlier stalls, whenever they arrive. Their cost stays charged, and further work is admitted as usual.

**Test.** `TestRefusalOfAStallEndsWithTheCommitOfARoutine`.

**The failure of the SQL test** had another cause. Under the race detector, the CPU time of its `INSERT` was 1,200 to 2,200 RU, against a burst of 2,000. So the
routine was rightly refused before its commit, and left no rows. That test and its two siblings now have a burst of 100,000 RU, and a commit whose modelled cost is several times that.

**A second failure.** A later full run under the race detector failed two subtests of `TestHardCeilingRefusesOnlyFurtherWorkOfRoutine` at the same moment. Over 300 separate runs did not repeat it, so its cause is inferred: 2 ms of CPU time without
a step, or 5 ms in all, counted as further work, and one assist of the garbage collector can take that long. Both limits are now 100 ms after a commit (`TestShortStallAfterTheCommitOfARoutineIsNotRefused`).
