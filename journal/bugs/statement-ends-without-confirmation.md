# A statement ends without asking home

**Found by** independent testers (models).

**How it shows.** After a deletion, a write of a temporary table, and a later statement of a script or routine that the read cache serves, still return data. After DDL on another query node, an `INSERT` that stores no row runs the old trigger,
and `SET ROLE` accepts a dropped role. A block without locks reads a cached table under another session's `ACCESS EXCLUSIVE` lock.

**Cause.** Each shortcut inferred by itself that home had been asked, or would be: from a row count, from the form of the statement, or from an earlier statement of the same message.

**Fix.** `homeContact` in package kvclient is the one record, and only a confirmed reply or a freshness check raises it. Each execution of a client's statement, and the arrival of messages, reset it. Each query of a routine, and each wait, lowers it
so that the database's existence is confirmed again while the schema stays. The verifier and the read cache ask home unless it is current. Only a write that storage will receive leaves the confirmation to its commit.
The same holds for deferred triggers in a commit without writes, and for a batch of a hot row. A cached read that must wait for table locks always makes a freshness check.

**Failed attempt.** Confirming the database in every `Txn.Check` cost a round trip for each call of a function with an `EXCEPTION` clause. Only the verifier does so now.

**Regression.** An independent tester (a model) found that a loop of cached point reads then finished at 447,000 RU with a burst of 100,000. Each freshness check took the meter's unreported cost without the statement's total,
so the meter never reached `ReportThreshold`, and home admitted the reads as cheap work. A running statement now keeps its cost in the meter, and at that threshold reads at home instead of checking.
The confirmations without a read are ordinary requests, which carry the total.

**Cost.** One round trip each for `SET ROLE`, for a `SELECT` of `set_config` calls in a block, for a write of a temporary table, and for a later statement of a message that reads nothing, unless it is a [constant query after another](constant-queries-cost-round-trips.md). The first read of each such later statement is confirmed by a voter.
A statement whose routines read needs one more round trip at its end, or one freshness check for each of their queries: a tester measured 120 ms instead of 5 ms for 1,000 cached calls.

**Tests.** internal/readcache/confirmation_test.go, where `TestLoopOfCachedReadsIsRefusedBeyondBurst` covers the regression. In test/bugs: containment/cached_reads_escape_burst, history/temporary_write_returns_deleted_data, history/write_without_stored_row_uses_old_schema, history/set_role_uses_old_catalog,
transactions/read_cache_serves_deleted_database and transactions/cached_read_passes_access_exclusive_lock.
