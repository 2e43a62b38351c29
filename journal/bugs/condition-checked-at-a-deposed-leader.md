# A deposed leader verified a foreign key

**Found by** an independent tester (a model) of the history check.

**How it showed.** In a split database, a block committed a child whose parent had been deleted, after the leader of the parent's range was cut off.

**Cause.** The check of a statement that returns no rows skipped the confirmation of leadership. At home that is safe, because a new leader refuses the lock
token. Another range has no token, and the commit trusts the lock.

**Fix.** Only home may answer unconfirmed. No other request to a range other than home carries that flag.

**Cost.** The check waits for one confirmation in each other range.

**Tests.** `TestConditionOutsideHomeNeedsAConfirmedLeader`, and test/bugs/history/orphan_after_check_at_deposed_leader.
