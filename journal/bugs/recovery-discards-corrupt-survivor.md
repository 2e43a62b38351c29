# `range recover` discards the unsaved commits of a corrupt survivor

**Found by** the author of the recovery plan, and reproduced by an independent tester (a model) on real processes.

**How it showed.** The last replica of a range had one flipped bit in one database. The recovery restored every database of the range from the backup,
and so deleted the last commit of another one, whose rows were intact.

**Cause.** The planner used no quarantined or damaged replica as a source, because it did not know which of its databases were intact.

**Fix.** A replica's survey lists its corrupt spans, which a quarantine stores. The planner widens them to whole databases, and divides the range at their bounds.
The intact parts continue from the replica. Each corrupt part continues from another copy, or empty and is then restored. A step now takes its keys only from the source that the plan names.

The corrupt database has no consistent state after its backup. A [later fix](recovery-gives-up-corrupt-databases.md) keeps its readable rows.
A block that spans several key spaces, and a quarantine that has passed through a split or a merge, count for the whole replica.

**Tests.** `TestForcedRecoveryKeepsTheIntactKeysOfACorruptReplica`, `TestForcedRecoveryKeepsACheckpointOfAQuarantinedReplica` and test/bugs/replication/corrupt_survivor_loses_unsaved_commits.
