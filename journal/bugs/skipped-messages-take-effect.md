# Messages after a failed statement took effect

**Found by** an independent tester (a model) of clients and protocols. After a failed `INSERT` in a pipeline, a skipped Close had removed its statement, and
a skipped Parse had replaced the unnamed one.

**Cause.** A postponed check or a retry finds the error after those messages were handled, and undid only the creation of named statements.

**Fix.** The registry keeps closed statements until the unit ends, and restores them. Closing a `WITH HOLD` cursor first verifies the unit, and ends it.

**Cost.** None.

**Tests.** `TestSkippedMessagesHaveNoEffect`, test/bugs/clients/skipped_messages_take_effect.
