# A transaction relied on locks that it lacked

**Found by** independent testers (models) of transactions and of the history check, who read both cases in the code. Both were then reproduced below SQL.

**How it showed.** A block committed although a row that it had read had changed. And a statement kept its writes without their locks.

**Cause.** A read-only subtransaction reads without locks, and in a retry the block still had a token that stood for every read. A statement that locks its reads forgot its write locks
as a deadlock's victim, although the release of an exception block's locks ignores that error and continues.

**Fix.** A read without a lock discards the token, so the reads are locked and validated before the next write. The locks of a victim are forgotten only when its statement restarts. There is no cost.

**Tests.** `TestReadWithoutALockIsValidatedBesideEarlierLocks` and `TestStatementThatContinuesAfterADeadlockLocksItsWritesAgain`.
