# A timeout during a replay lost its block

**Found by** an independent tester (a model) of clients' histories, with random transactions.

**How it showed.** A statement under a savepoint got `57014`. `ROLLBACK TO` succeeded, and `COMMIT` gave `40001`. A run of 142,405 random transactions without faults had two
failures at `COMMIT`, and both had this history.

**Cause.** The timeout had interrupted a replay, which had already discarded the block's writes. Any failed replay ended the block.

**Fix.** The record is still complete, so the block keeps it, without the canceled statement. Savepoint commands are appended to it, and the next query or the commit replays it. The same holds if the first retry
of a query of several statements is canceled. Replaying at `ROLLBACK TO` was rejected: that statement must not fail, and so could not obey a timeout.

**Sibling.** Any timeout under a savepoint made its block unreplayable, so a later deadlock gave `40P01`. A replay now omits the canceled statement, unless that has taken a sequence value or the like (`TestBlockIsReplayedAfterATimeout`).

**Cost.** Until the resumed replay the block holds only its advisory locks, so it can still diverge and give `40001`: one `COMMIT` in 52,367 random transactions did after the fix, and one more, probably by the sibling. A tester's load with cancellations had 5 in 13,600. The replay counts toward the `statement_timeout` of the statement that starts it.

**A block without writes** commits without the replay: its results hold at its earlier snapshot, and `ROLLBACK TO` has restored the session's state.
`TestBlockWithoutWritesCommitsAfterAnInterruptedReplay` and test/bugs/clients/commit_after_interrupted_replay_gets_40001 show it.

**Open.** The next query, or the `COMMIT` of a block with writes, still gets that error (test/bugs/clients/query_after_interrupted_replay_gets_40001, which is expected to fail). The replay has discarded the snapshot at which the query could read.
Once a row that the client has seen has changed, no serial order has the block's writes. Preventing the change would need the locks of statements that the replay has not reached, and a deadlock's victim must release exactly those.
Finishing the replay before the `57014` would ignore the timeout. Neither was tried.

**What remains.** The block is lost as before if it has a suspended portal, which the replay may have rewound, or if a second retry of several statements has replaced them in the record.

**Tests.** `TestCommitResumesAnInterruptedReplay` and the others of its file, test/bugs/clients/timeout_in_replay_ends_block. That script's replay now sleeps for 5 s in place of 30 s, because it runs to its end.
The first case of `TestFailedRetryPreventsCommit` now injects `53200`; `TestCanceledRetryOfAQueryIsReplayed` has its timeout.
