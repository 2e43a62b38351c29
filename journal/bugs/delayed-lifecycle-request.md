# A deletion or restore took effect after a read had shown that it did not

**Found by** an independent tester (a model) of the operator's tools. A query node was cut off, its request got 503, and `GET` showed no effect. The kernel then retransmitted the request,
which deleted or restored the database with its later commits. A password change replaced a later, acknowledged one in the same way.

**Cause.** A request was pinned only to the database's incarnation.

**Fix.** A creation, update, restore, deletion or snapshot deletion first gets a token from the home leader's memory. The next such change, a read of the database or its snapshots,
and a new leadership void it. A coordinator that is alive then gets another. A read waits up to 250 ms for a token's use, so that polling starves no request. A token that only expires
was rejected, because it depends on a clock.

**Siblings.** Another tester (a model) found that a snapshot's creation had no token. From cluster version 6 on it has one, and so does the start of a load,
whose late delivery would abort a later restore's load. [Late requests](late-request-applies-after-its-error.md) has the other request types.

**Cost.** One more round trip for each of those requests.

**Tests.** internal/kvclient/lifecycle_test.go. In test/bugs/operations: request_applies_after_503_is_settled, snapshot_appears_after_503_is_settled and late_update_undoes_password_change.

**Regression.** Each use of a database's token voids it for the others, so some of 200 concurrent snapshot creations got 503 after 30 s (test/bugs/backup/many_snapshots_exhaust_storage_memory, found by a model that ran the cases which CI omits).
A query node now sends those of one database one at a time. Requests through different query nodes still compete for the token.
