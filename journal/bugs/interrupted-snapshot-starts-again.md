# An interrupted Raft snapshot starts again

**Found by** an independent tester (a model).

**How it showed.** The snapshot of a new replica did not resume after a pause of 5 s of its receiver, unless its range was above 256 MiB.

**Cause.** `addVoter` ended the addition at the first failed renewal of the offer unless the range counted as large, and `planRepair` then removed the learner.

**Fix.** The addition also waits while the leader's snapshot has a resume point, unless the target is known to be dead.

**Cost.** If a receiver fails for good after saving 64 MiB, the range chooses another up to 2 minutes later.

**Tests.** `TestAdditionOutlastsARestartOfItsTarget`; test/bugs/replication/interrupted_snapshot_starts_again.
