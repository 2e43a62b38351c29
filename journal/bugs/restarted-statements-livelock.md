# Restarted statements kept each other restarting

**Found by** an independent tester (a model), from a hang of `TestTransactions`.

**How it showed.** Eight clients sent multi-statement queries and blocks that count orders, update a summary row and insert an order. Within seconds no transaction ended, and none got an error.

**Cause.** V held the restart lock. W waited for it in one request with a read lock of the table, and the insert of block B, which held a row that V needed, queued behind that request.
V was the victim of its deadlock with B, but retained the restart lock, so B still waited. V's next request passed the queue, and everything repeated. No layer counted these restarts.
A retained row lock that a third transaction awaited gave the same cycle.

**Failed attempt.** Ranking a queue bypass by V last passed the case, but its first version still hung in 1 of 69 simulations. It depended on which of two equal remedies was chosen.

**Fix.** All in the lock table, so it also covers older query nodes.

- The restart lock is requested alone, and is not escalated. Its waiter holds nothing, and no table's request queues behind it.
- A victim retains no lock that any request awaits, apart from the queue of the restart lock. So it is in no cycle until another transaction makes a request.
- After 100 such restarts it is an ordinary victim, which its session counts as an attempt.

**Cost.** A statement that is a victim gives up the rows that others wait for, and so can need more restarts. Rows that `SKIP LOCKED` passes are still retained.

**Tests.** `TestNoRequestQueuesBehindAWaitForTheRestartLock`, `TestVictimRetainsNoRowThatAnyRequestAwaits`, `TestRestartsWithRowLocksAreBounded`, `TestDenseTransactions`, which hung in 3 of 12 seeds before,
and test/bugs/transactions/restarted_statements_livelock.
