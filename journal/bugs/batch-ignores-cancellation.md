# A statement in a batch obeyed no timeout

**Found by** an independent tester (a model) of transactions, and one of clients' histories. Updates of a hot row with a timeout of 1 or 2 s waited for 8 to 11 s.
Without a majority, they were refused after 20 to 45 s.

**Cause.** A statement could leave only the queue, and its batch waited without a context. The batch's own deadline did not count excluded statements.
In an outage the claim's holder, the batch, each of its statements, the fence and the execution alone each waited 10 s.

**Fix.** A canceled statement interrupts its batch after 100 ms. The batch rolls back, and its other statements return to the front of the queue; after
three such returns a statement runs alone. An outage fails the whole batch, and the statements that have queued for 2 s. A fence that follows the
owner's own 10 s gets 2 s. Interrupting at once was rejected: under short timeouts no batch would commit.

**Cost.** A timeout can be 100 ms late. A statement that joins a batch in an outage can be refused before its own 10 s.

**Tests.** `TestTimeoutEndsTheCommitWaitOfABatch`, test/bugs/transactions/hot_row_update_ignores_timeout, test/bugs/history/hot_row_batch_ignores_timeout and
hot_row_refusal_is_late.
