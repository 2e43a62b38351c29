# Speculative calls of a `STABLE` function were visible

**Found by** an independent tester (a model).

**How it showed.** With a `STABLE` function in a filter, a domain's `CHECK (nextval(...) > 0)` took about 100 values for 50 calls. A query with `LIMIT` never ended if the call for an excluded
row looped. A filter whose calls each need a few kB got `53200`.

**Cause.** `scan.batchCalls` in `internal/sql/exec/call_batch.go` evaluated the filter speculatively for all fetched rows, without a bound on its work.
`Environment.checkDomain` evaluated a volatile check without `RecordEffect`. `callBatch.fetchPending` fetched up to 1,024 reads before it compared their size with `maxCallBatchSize`, and the
error of that optional prefetch ended the statement.

**Fix of the domain's check.** A check that uses a sequence, a volatile routine or another stateful function calls `RecordEffect`, which ends a speculative call and prevents memoization. `TestSQL/plpgsql/volatile_domain_checks` and
test/bugs/sql/speculative_call_repeats_domain_check cover it.

**Failed attempt.** Counting every volatile check as an effect raised a query with `CHECK (VALUE <= clock_timestamp())` from about 500 to 181,000 RU, as an independent tester (a model) found.
A check that only reads the clock or draws random values can therefore be repeated or omitted with its `STABLE` function. test/bugs/sql/clock_domain_check_multiplies_price covers the price.

**Fix of the hang and of `53200`.** One speculative evaluation is abandoned after 32,768 steps of the meter, and a batch after 32 such rows. The first 32 reads estimate how many fit in 4 MiB,
and a lack of memory only ends the batch. The scan evaluates the remaining rows if it reaches them.

**Rejected.** Removing the speculation. A call that reads costs about [9 RU](../routine-memo.md), so a policy over 11,000 distinct arguments would exceed the default burst.

**Cost.** One more round trip for a scan with more than 32 speculative reads. A filter with 30,000 distinct arguments cost 21,400 RU with one read per call and 47,900 with two; 063643c6 took 26,000 and 40,200 (one run each).
Like a scan's own read-ahead, a speculative read can still lock a row that the query does not need.

**Tests.** `TestSpeculativeCallOfAnExcludedRowIsAbandoned`, `TestSpeculativeReadsFitInTheQueryMemory`, containment/speculative_call_hangs_limited_query and containment/call_batch_exceeds_query_memory.
