# An implicit transaction got `40001` at Sync after a Flush

**Found by** an independent tester (a model) of clients and protocols, and one of transactions. With pg8000, 22 to 76% of contended autocommit statements failed.

**Cause.** An implicit transaction takes no read locks and keeps no record, because a conflict executes all of it again. After a Flush it could neither wait
nor run again. The same held for a pipeline or an HTTP batch above 1 MiB of portals, and for a block whose `BEGIN` followed a query in one message.

**Fix.** A Flush directly before Sync is ignored. Otherwise the transaction locks and is replayable, as a block is. If the Flush follows its first statement,
it starts that way. If not, its first unit runs again in an interactive storage transaction before anything is sent, with the same sequence values.
Taking the locks in place was rejected: the coordinator assumes that a transaction which locks has done so for every write. Treating every pipeline
without a visible Sync as a block was rejected, because loads would lock whole indexes.

**Failed attempt.** A tester found two regressions in the first fix. All repeated statements shared one `statement_timeout`; each now has its own, also
in a retry after a conflict. A repeated read of a sequence saw the first execution's changes, so such a unit was excluded from the restart.

**Cost.** One more execution of such a first unit, and its request units. A [later fix](implicit-transaction-neither-locks-nor-retries.md) extends the restart, and lists the pipelines that
stay without locks.

**Tests.** `TestFlushedTransactionLocksAsABlockDoes`, `TestFlushedTransactionIsReplayed`, `TestBlockThatBeginsAfterAQueryLocks`,
`TestFlushRepeatsNoReadOfASequence`, `TestRetryGivesEachStatementItsOwnTimeout`,
test/bugs/clients/flush_before_sync_gives_40001, test/bugs/transactions/flushed_autocommit_statement_gets_40001.
