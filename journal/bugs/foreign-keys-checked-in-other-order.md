# Foreign keys refused valid updates and deletes

**Found by** an independent tester (a model) of SQL results.

**Symptom.** `23503` for an update of a primary key that left the references alone, and for a `DELETE` of several parents where a
cascade of the first removes a child of the second.

**Cause.** A row whose key changed had all of its references checked, because a pending check finds its row by key. Actions ran
foreign key by foreign key, and in PostgreSQL parent by parent.

**Fix.** A moved row is checked again only if the transaction had written it before. If the batched search shows a child for which
the two orders differ, the actions run parent by parent.

**Cost.** In that case, a child that an earlier action has changed costs another round trip.

**Tests.** test/bugs/sql/moved-row-foreign-key, test/bugs/sql/referential-action-order and `TestSQL/dml/foreign_key_order`.
