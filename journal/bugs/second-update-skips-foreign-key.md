# A second update skipped a `NOT VALID` foreign key

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** A transaction's second update of a row did not check a `NOT VALID` foreign key.

**Cause.** Only changed keys were checked.

**Fix.** A row that the transaction has written is checked. Updates of such a table are no longer sent as patches, which costs a round trip. A statement that
fails this check in a hot row's batch runs again alone.

**Tests.** `TestSQL/dml/not_valid_foreign_key`, `TestBatchDoesNotRecheckNotValidForeignKey`.
