# `range recover` restored the survivor's outdated state

**Found by** an independent tester (a model) of the recovery plan, on real processes. No release has this bug.

**How it showed.** The survivor was killed and restarted during a plan. The command exited with 0 and listed its databases as restored, with a restore point after the loss.
They lacked rows, snapshots, a password change and a `db restore` that the backup had.

**Cause.** The fence was only in the network handler, and the backup's client calls the local server directly. The uploader therefore wrote a base image of each
recovered database, above the plan's version. A plan that read the manifest after that took the image for the last saved state.

**Fix.** The backup's sender refuses a fenced request, and a later round repeats the job. It does not wait in the router, because fenced jobs would then hold every worker.
That also fences the collector, which shares the sender.

**Cost.** These refusals count in `backup_failures_total` until the plan ends.

**Tests.** test/bugs/replication/slow_recovery_discards_uploaded_commits. `TestRangeRecovery` showed the same bug as a split database with part of a transaction:
at seeds 1 and 18, 3 of 32 runs failed without the fix, and 0 of 60 with it.
