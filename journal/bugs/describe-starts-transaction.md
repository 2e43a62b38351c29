# Describe and Flush made the next statement part of a longer transaction

**Found by** an independent tester (a model) of clients and protocols. With asyncpg and postgres.js, a procedure that commits gave `2D000` on its first
use, and an `INSERT` ignored `lock_timeout`. The tester also suspected that `prepare()` alone would end a connection with `25P03`, which it did.

**Cause.** Parse opens a storage transaction to plan. It outlived the Flush, so the statement was not all of its transaction.

**Fix.** A Flush ends a storage transaction that has run no query. The session then counts as idle outside a transaction.

**Cost.** None.

**Tests.** `TestDescribedProcedureCanCommit`, `TestTimeoutsEndTheWaitOfAnInsert`, test/bugs/clients/call_after_describe and lock_timeout_after_describe.
