# A revoked token was valid again after a recovery

**Found by** an independent tester (a model) of the operator's tools. A token that was revoked while one storage node was down got 200 after `range recover` from that node.

**Cause.** A revocation is a commit in the system range, which has no backup, and the survivor lacked it.

**Fix.** Each recovery of the system range advances the sequence `keys.RecoveryEpochID`. A token stores that value at its creation, and is valid only while it is unchanged.
Tombstones in the backup store would keep the other tokens, but a cluster need not have a store. That option was not built.

**Cost.** All scoped tokens must be replaced after such a recovery, and their records stay stored. A request with a scoped token makes one more read.

**Test.** test/bugs/operations/revoked_token_returns_after_recovery.
