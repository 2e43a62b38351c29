# Clock skew fails a restore at a timestamp

**Found by** an independent tester (a model).

**How it shows.** With 8 s of skew between two storage nodes, `backup restore --timestamp` reports a gap that does not exist, and omits the database.

**Cause,** as read in the code. `chainBuilder.addExtent` in `internal/backup/chain_builder.go` drops the first extent as later than the target, and keeps the second.
`chainBuilder.buildChain` then takes the unlinked second one for the proof of a gap.

**Fix.** An unlinked extent proves no gap if the first extent after the target continues the chain.

**Tests.** `TestChainEndsBeforeAnExtentThatALateClockHasDated`, test/bugs/backup/clock_skew_fails_timestamp_restore.
