# A failed replay ended its block without telling the client

**Found by** an independent tester (a model) of the fixes. No release has it.

**How it showed.** After `SELECT ...; BEGIN` in one query, a statement got `40001` with the status idle. The later statements then committed one by one, and `ROLLBACK` undid nothing.

**Cause.** Such a block's replay starts before its `BEGIN`. One that diverged earlier left the session outside a block, where an error ends the transaction.

**Fix.** A lost transaction is a block if it was one when the restart began.

**Tests.** `TestFailedReplayKeepsABlockThatBeganAfterAQuery`.
