# A setval or a commit took effect long after its error

**Found by** an independent tester (a model). 063643c6 has the bug too.

**How it showed.** A query node was cut off from storage. A `setval` got `57P03`, and an `UPDATE` got `40003`. Once the route was back, the sequence
issued values a second time, and the `UPDATE` overwrote a later, acknowledged one.

**Cause.** The kernel kept retransmitting the unsent bytes of the closed connection, and storage applied both requests whenever they arrived.

**Fix.** A `setval` needs a token of its sequence, like a [lifecycle request](delayed-lifecycle-request.md). Any other use of the sequence, and a new leadership, void it.
That needs no clock, and begins with cluster version 6. Besides, connections for requests have `SO_LINGER` 0, so a close or the end of the process discards their unsent bytes.

| Other late request | Effect |
| --- | --- |
| A snapshot's creation, the start of a load | None: they have the lifecycle token. |
| An allocation of sequence values | A gap, as after any failed statement |
| A lock, a registration, an intent, a load's chunk | It ends with its lease, or with its commit's or load's abort. |
| A commit that got a definite error | None: that error is an answer to its only delivery, or a durable abort. |
| A commit that got `40003` | It can still apply, if a proxy or a paused storage node holds its bytes. |

**Not possible.** Storage cannot tell an abandoned commit from a slow one, and the query node cannot reach it to say so. A deadline in the request would depend on clocks.
A token that each read or write of the database voids would serialize its commits at one per round trip. So docs/guarantees.md says how an application settles `40003`.

**Cost.** One more round trip per `setval`, during which the sequence's other users wait. If its query node fails in between, they wait 250 ms once.

**Tests.** `TestAbandonedSetvalHasNoEffectAfterALaterUse` and `TestClosedRequestConnectionDiscardsUnsentBytes`. In test/bugs/transactions:
failed_setval_rewinds_sequence_later and commit_applies_after_40003_and_later_write.
