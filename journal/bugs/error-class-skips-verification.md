# An error was sent unverified because of its code

**Found by** an independent tester (a model) of transactions. A dropped trigger that raised `25006` or `40001` kept rejecting inserts on another
query node. A raised message showed a write that never committed.

**Cause.** The runner judged by the code alone whether an error follows from data, but `RAISE` can choose any code. An outdated routine can also
cause `25006`, `53200` or a timeout before the statement has sent any request.

**Fix.** A raised error always counts as dependent on data, and `sqlstate.HasCode` ignores it, so a raised `40P01` or `57P04` no longer replays a block or
ends a session. `25001`, `25006`, `53200` and `XX000` are verified if the unit has sent no request; another tester found that the first fix lacked
the last, with `nextval` of a new OID. After such a timeout the node loads the catalog.
Executing the statement again under a new timer was rejected, since beside frequent DDL it would double every timeout.

**Cost.** One request for each such error. An outdated routine can time out once per query node.

**Tests.** `TestErrorComesFromTheCurrentSchema`, test/bugs/transactions/raised_error_keeps_stale_schema and raised_error_shows_lost_write.
