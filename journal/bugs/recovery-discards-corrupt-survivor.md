# `range recover` discards the unsaved commits of a corrupt survivor

**Found by** the author of the recovery plan, and reproduced by an independent tester (a model) on real processes.

**How it showed.** The last replica of a range had one flipped bit in one database. The recovery restored every database of the range from the backup,
and so deleted the last commit of another one, whose rows were intact.

**Cause.** The planner uses no quarantined or damaged replica as a source. It does not know which of its databases are intact.

**Partial fix.** The node keeps a Pebble checkpoint in `store/corrupt-*` before a recovery replaces such a replica. No plan reads or deletes it.

## Open

No command reads that checkpoint, so the commits stay out of the cluster. Making a damaged replica a source was not tried: its corrupt database would then not be restored.

**Tests.** `TestForcedRecoveryKeepsACheckpointOfAQuarantinedReplica`, and the expected failure test/bugs/replication/corrupt_survivor_loses_unsaved_commits.
