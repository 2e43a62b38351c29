# A subtransaction that had ended still affected its block

**Found by** an independent tester (a model) of the fixes to sessions, by reading, and the last by the simulation.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After an error, the locks since the last savepoint stayed until `ROLLBACK TO`. PostgreSQL releases them at once. | The error only marked the block. | It rolls back to that savepoint. | `TestErrorReleasesTheLocksSinceTheLastSavepoint` |
| A block whose writes were all rolled back got `40001` for a read, after it had idled. | Home took it for a reader and ended its locks, but its coordinator took it for a writer that must recover them. | The rollback makes it a reader again, which continues at its snapshot. | `TestBlockWhoseWritesAreRolledBackKeepsItsSnapshot` |
| After a failed `NOWAIT` and `ROLLBACK TO`, a deadlock or a failover gave `40001` in place of a replay. | A replay cannot repeat an error that does not follow from the data. | It omits a statement that has failed with `55P03`, unless that took a sequence value or had a similar effect. | `TestBlockIsReplayedAfterAFailedNowait` |
| `40P01` at `COMMIT`, in a seed of the simulation, for a block that had deferred an increment, read that row and rolled the read back. | The read replaces the lock of the patch by a row lock, which the rollback released. | That lock has the position of the patch. | `TestBlindUpdatesOfAContendedRowDoNotWait` |

**Cost.** An error under a savepoint waits for the release of its locks, for at most 1 s.
