# A second recovery continued below the versions of the first

**Found by** an independent tester (a model) of [the fix that allows such a recovery](second-recovery-has-lower-generation.md).

**How it showed.** Ten ranges were recovered from one node, which was then lost too, and the same keys from an older node that had been down. `backup restore` returned the discarded commits
of all ten databases, and not the later ones. Queries through a node that had used a database in between never returned.

**Cause.** Each recovered range [advances the version clock](recovery-reissues-versions-and-ids.md) by 2^34. The older node had missed those jumps, and had fewer ranges to recover.

**Fix.** If the range map has a recovered range and no running node has one, the next recovery advances the clock by 2^45, which covers 2,048 ranges. Both scripts of the tester then passed.

**Rejected.** That jump for each range that has missed a recovery. The jumps would add up, and exceed the limit of versions after 32 ranges.

**Cost.** Each such incident uses 1/32 of the versions. The node protocol changes.

**Tests.** `TestRecoveryIsLostUntilASurvivorHasBeenRecovered` covers the condition. test/bugs/backup/second_recovery_breaks_backup with `RESTART_QUERY_NODES=0` covers the whole fix, and is not in CI.

## Open

Nothing shows the first recovery if the command's query node has restarted since. The script is an expected failure for that. By reading, the jump is also missing if a survivor has a range of a still earlier recovery,
and on a second older node whose range is recovered before gossip has brought it the clock. A full fix needs a record of each recovery's version in the backup store.

The tester also noted, without a trial, that two recoveries of the system range both continue node and range IDs at about 1,000,001.
