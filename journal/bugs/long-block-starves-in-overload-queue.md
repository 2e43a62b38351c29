# A long block starves in the overload queue

**Found by** an independent tester (a model), in the fix of [long blocks that bypass the queue](long-blocks-bypass-overload-queue.md). No release has the bug.

**How it showed.** On a saturated node, a block of over 16 statements stalled for 9 to 14 s, lost its read locks as an idle one does, and got `40001`.

**Cause.** Each later statement queued behind all of its database's new transactions, and went to the end again whenever it was shed.

**Fix.** A database's later statements have a queue of their own, which is never shed. Its admissions alternate with those of the database's new transactions, so neither kind starves the other.

**Replaced test.** `TestLaterStatementWaitsAtGateAndIsNeverShed` shed the statement by hand and expected it to queue again. It now runs the gate's shedding, and expects the statement to stay.

**Tests.** `TestLaterStatementsAlternateWithNewTransactions` and test/bugs/containment/long_block_starves_in_overload_queue.
