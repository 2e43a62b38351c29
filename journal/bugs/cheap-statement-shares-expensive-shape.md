# A cheap statement shares the shape of an expensive one

**Found by** an independent tester (a model).

**How it shows.** On the default budget, one runaway ORM query makes the same model's reads by primary key fail with `53400`. Under the default budget, one customer with many rows makes an
app's query fail for every other customer, although each of those calls costs a few RU.

**Cause,** as read in the code. While the debt lasts, the query node refuses a statement by its shape. `hashShape` in `internal/admission/classifier.go` covers only the first 1,024 bytes of
the text, and no argument. A refused statement never runs, so it cannot reset that shape's count.

**Open.** No fix has been tried.

**Tests.** The expected failures test/bugs/containment/long_query_prefix_refuses_key_reads and test/bugs/containment/expensive_argument_refuses_cheap_calls.
