# Blocks got `40P01` where a replay was possible

**Found by** an independent tester (a model) of clients and protocols, with JDBC and asyncpg, and without any fault.

**Cause.** There were three. A restart after DDL takes locks, and its own deadlock was not replayed. A row limit, as in every `fetchval`, made the block
irreversible at once. Each execution was charged its whole syntax tree against 1 MiB, so 54 KiB of text exceeded the limit.

**Fix.** A restart's deadlock is replayed, also within a replay. A portal becomes irreversible only when it is resumed; until then a replay executes
the client's own portal again. The limit of 1 MiB now counts texts and arguments. Each distinct tree is charged once, to the database's memory.

**Cost.** A block's record can take a quarter of the database's query memory, while half of that is free.

**Sibling,** from another tester (a model). `COPY` ended the replay before it had checked the schema, so a block's first `COPY` got `40001` after unrelated DDL. It now does so when its stream begins.

**Tests.** `TestBlockIsReplayedBeforeItsFirstCopy`, `TestDeadlockOfARestartIsReplayed`, `TestReplayContinuesSuspendedPortal`, `TestBlockOfManyStatementsIsReplayed`,
test/bugs/clients/deadlock_error_beside_unrelated_ddl, row_limit_disables_replay and small_block_is_not_replayed.
