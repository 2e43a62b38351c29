# Speculative calls of a `STABLE` function are visible

**Found by** an independent tester (a model).

**How it shows.** With a `STABLE` function in a filter, a domain's `CHECK (nextval(...) > 0)` takes about 100 values for 50 calls. A query with `LIMIT` never ends if the call for an excluded
row loops. A filter whose calls each need a few kB gets `53200`.

**Cause,** as read in the code. `scan.batchCalls` in `internal/sql/exec/call_batch.go` evaluates the filter speculatively for all fetched rows, without a bound on its work.
`Environment.checkDomain` evaluates a volatile check without `RecordEffect`. `callBatch.fetchPending` fetches up to 1,024 reads before it compares their size with `maxCallBatchSize`, and the
error of that optional prefetch ends the statement.

**Fix of the domain's check.** A check that uses a sequence, a volatile routine or another stateful function calls `RecordEffect`, which ends a speculative call and prevents memoization. `TestSQL/plpgsql/volatile_domain_checks` and
test/bugs/sql/speculative_call_repeats_domain_check cover it.

**Failed attempt.** Counting every volatile check as an effect raised a query with `CHECK (VALUE <= clock_timestamp())` from about 500 to 181,000 RU, as an independent tester (a model) found.
A check that only reads the clock or draws random values can therefore be repeated or omitted with its `STABLE` function. test/bugs/sql/clock_domain_check_multiplies_price covers the price.

**Open.** No fix has been tried for the hang and for `53200`.

**Tests.** The expected failures test/bugs/containment/speculative_call_hangs_limited_query and
test/bugs/containment/call_batch_exceeds_query_memory.
