# A binary COPY decoded the old type as the new one

**Found by** an independent tester (a model).

**How it showed.** asyncpg's `copy_records_to_table` during `ALTER COLUMN TYPE` stored 42 as 2.08e-322.

**Cause.** Drivers choose the encoders of a binary `COPY` from the description of a `SELECT` of its table. PostgreSQL's waits for the migration. Ours reports the old type, and the `COPY` then runs under the new one.

**Options.** A description that waits would delay every driver's reads behind migrations. In a block it would still not keep the migration from committing before the `COPY`.

**Fix.** A session keeps hashes of the columns of the last 8 tables for which it has described, and not bound, an unfiltered `SELECT`. A binary `COPY` gets `0A000` if they differ, for as long as that statement is prepared.

**Failed attempt.** The first version found the description by the table's OID alone, so it missed a migration that replaces the table. It also distinguished types with one encoding, which failed asyncpg until it reconnected. Another tester found both.
Until its first successful `COPY`, a description now also applies to the table that has its name. `char(n)`, `text` and `json` count as one encoding, as do `cidr` and `inet`, and the bit strings.
`timestamp` and `timestamptz` do only after that first `COPY`, because drivers convert time zones differently for them. From then on, PostgreSQL gets the same bytes.
An independent tester (a model) then showed that temporary tables, which reuse OIDs, got `0A000` from each other's descriptions. They are now exempt, because no other session can migrate them.

**Cost.** A driver that caches the description keeps getting the error on that connection. One that caches it beyond the statement's life, or that has used it before the table was replaced, is unprotected, as in PostgreSQL.

**Tests.** `TestBinaryCopyRefusesOutdatedDescription`, `TestBinaryCopyIgnoresUnrelatedDescription`, `TestBinaryCopyComparesEncodingOfDescription`, `TestBinaryCopyIgnoresDescriptionOfTemporaryTable`, and in test/bugs/clients
binary_copy_into_recreated_temporary_table_fails, binary_copy_during_migration_corrupts_values, binary_copy_during_table_swap_corrupts_values and binary_copy_fails_after_compatible_type_change.
