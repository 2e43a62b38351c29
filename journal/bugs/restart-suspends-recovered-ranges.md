# A restart suspended the ranges that were recovered from an old disk

**Found by** an independent tester (a model) of the fixes.

**How it showed.** After `range recover` from a disk that is known to be old, one restart of that node made every recovered range unavailable, and `range recover` refused them.

**Cause.** Only memory told a recovered replica from the old ones, so the restart suspended the range's only member. The command and the node
both counted that member as a live majority. For the same reason the command refused a range with two or three old survivors.

**Fix.** The first recovery from an old disk starts a *recovery epoch*, which the engine stores for the disk and for each recovered replica, in the
recovery's own batch. A split passes it on. A replica of another epoch stays suspended, with or without the flag and whether or not a witness answers.
Witnesses remember the epoch with the disk version. Evidence from an earlier epoch no longer counts, so the node can save versions again, and a
second rollback makes it old again. A suspended replica counts toward no majority in `range list`, `status` and `range recover`.

Another independent tester (a model) then showed that a lost peer that boots made the survivor set its directory aside, with the only replica of each recovered range.
Peers now [remember the epoch too](peer-discards-unwitnessed-recovery.md).

**Rejected.**
- Storing only a flag per replica. The node could never replace the witnesses' evidence, so a restore of a later snapshot of the same volume would have served unnoticed.
- Only correcting the count, so that `range recover` can be repeated. That is safe, but every restart before the ranges have moved would need an operator.

**Cost.** One more key per recovered replica, and one flag in each message between storage nodes.

**Tests.** `TestOldDiskServesOnlyWhatIsRecoveredFromIt`, `TestRecoveryLeavesOtherReplicasSuspended`, `TestRollbackAfterARecoveryIsExposed`,
`TestRecoveredReplicaServesAfterASnapshot`, `TestLostPeerDoesNotReplaceARecoveredDisk`, `TestSuspendedVoterIsNoPartOfAMajority`; test/bugs/replication/restart_strands_recovered_ranges.
