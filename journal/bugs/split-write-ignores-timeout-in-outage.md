# A write to an unavailable range ignores its timeout

**Found by** an independent tester (a model).

**How it shows.** `statement_timeout` and cancel requests take over 10 s to end a write to a split database whose range has no majority.

**Cause,** as read in the code. `twoPhaseCommit.finish` in `internal/kvclient/twophase.go`, after the canceled `Prepare`, removes the intents in the foreground under `context.WithoutCancel`,
and retries the unavailable range for `unavailableTimeout`. Only a committed transaction is resolved in the background.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/history/split_write_ignores_timeout_in_outage.
