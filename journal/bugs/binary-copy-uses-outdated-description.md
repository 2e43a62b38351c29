# A binary COPY decoded the old type as the new one

**Found by** an independent tester (a model).

**How it showed.** asyncpg's `copy_records_to_table` during `ALTER COLUMN TYPE` stored 42 as 2.08e-322.

**Cause.** Drivers choose the encoders of a binary `COPY` from the description of a `SELECT` of its table. PostgreSQL's waits for the migration. Ours reports the old type, and the `COPY` then runs under the new one.

**Options.** A description that waits would delay every driver's reads behind migrations. In a block it would still not keep the migration from committing before the `COPY`.

**Fix.** A session keeps hashes of the columns of the last 8 tables for which it has described, and not bound, an unfiltered `SELECT`. A binary `COPY` gets `0A000` if they differ, for as long as that statement is prepared.

**Cost.** A driver that caches the description keeps getting the error on that connection. One that caches it beyond the statement's life is unprotected, as in PostgreSQL.

**Tests.** `TestBinaryCopyRefusesOutdatedDescription`, `TestBinaryCopyIgnoresUnrelatedDescription`, and test/bugs/clients/binary_copy_during_migration_corrupts_values.
