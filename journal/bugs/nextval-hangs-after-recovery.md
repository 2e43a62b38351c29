# nextval never ended after a recovery had lost its sequence's record

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `range recover` lost the record of a new sequence outside the home range, whose catalog kept the sequence. `nextval` ran until its `statement_timeout`.

**Cause.** A range answers `StatusSchemaChanged` for a missing record, as if DDL had dropped it. The query node adopted the same catalog, and repeated the request.

**Fix.** After that answer to any sequence request, the transaction asks home whether its schema version is still the latest. If so, the statement gets `XX001`.
`ALTER SEQUENCE ... RESTART WITH` and `DROP SEQUENCE` read no state, and repair it.

**Rejected.** Creating the record again, which could repeat values that rows in other ranges hold.

**Cost.** One more round trip for a sequence request that meets a schema change. `pg_sequences` fails until the sequence is repaired, and the error does not name it.

**Tests.** `TestMissingSequenceRecordFailsUnlessTheSchemaHasChanged`, test/bugs/replication/nextval_hangs_after_recovery.
