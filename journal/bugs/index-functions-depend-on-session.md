# The functions of an index ran under the writing session's role and settings

**Found by** an independent tester (a model) of roles.

**How it showed.** A role with only `DELETE` and its own `lower()` removed another row's entry from a unique index, and left a dangling one. With a domain `pg_temp.text`, an `UPDATE` of one column
revealed another, and a cascade ran the role's code as the child's owner. `DELETE` needed `EXECUTE` on an index's function. A `DELETE` in another time zone also left entries behind.

**Cause.** An old entry is found by computing its key again, which PostgreSQL never does. That ran in the session's context, for every index and generated column, whichever columns had changed.

**Fix.** An update skips an index whose inputs are identical. It computes a generated column only if it assigns an input or has a `BEFORE` trigger, as in PostgreSQL.
A new entry is computed as in PostgreSQL, with the session's role and settings. The old key of an index with user code is only a hint. It is computed read-only in the
[restricted mode](maintenance-runs-role-code.md), which hides the writer's objects, and its notices and errors are dropped. The writer reads the entry, and scans the index unless that points to the row.
The predicate comes first, unless the keys are built-in, where one read decides. No read can verify a false predicate or the completeness of GIN terms, so those count only if their evaluation
has met no hidden function and caught no error but a data exception, and if the settings that it has read, and the time zone of a `timestamptz` input, have their built-in defaults. A cast of a float to text is verified like user code. From its second scan on, a statement keeps the index's entries in memory. This needs no new format, and finds the entries of any release.

**Failed attempt.** Every evaluation ran as the table's owner, with that role's login defaults and a composed `search_path`. An independent tester (a model) showed that the keys then differed from the values of queries,
from the entries of 063643c6, and from those before an `ALTER DATABASE ... SET`. A function's own `search_path` ran a writer's temporary domain as the owner. No fixed context equals that of the session which wrote the entry.
The next version ignored a predicate with user code. Another tester showed that it evaluated keys which the predicate guards, and scanned and locked the index for each omitted row.
It also trusted the terms of a function that had caught the error of a hidden helper.
The third version distrusted every hint that can depend on a setting. Another tester showed that each write under the default settings then locked ordinary indexes, such as one on a wrapper of `to_tsvector(body)`.

**Cost.** One storage request for each such index of a deleted or changed row: a `DELETE` of 10,000 rows took 0.82 s in place of 0.07 s, in one run on a busy machine.
Where the hint fails, the write scans the index, and holds the read locks of that scan. A GIN index over a `timestamptz` column or a setting is scanned unless that setting has its built-in default,
because a hint can be a subset of the row's terms.

**Tests.** `TestSQL/access/index_functions`, `TestDeleteFindsTheEntriesOfAChangedFunction`, `TestWriteOfAnOmittedRowDoesNotLockThePartialIndex`, `TestWriteUnderDefaultSettingsDoesNotLockTheIndex`, test/bugs/roles/delete_under_other_search_path_corrupts_index, update_reveals_unreadable_column,
write_requires_execute_on_index_function, cascade_runs_role_code_as_owner and index_function_with_path_runs_writer_code, and test/bugs/sql/index_function_resolves_helper_of_other_schema,
index_scan_disagrees_with_function_call, upgrade_corrupts_function_index, database_default_corrupts_function_index, hidden_helper_leaves_gin_postings,
delete_evaluates_key_outside_index_predicate, delete_scans_large_partial_index_for_each_row and float_digits_setting_corrupts_index, and test/bugs/history/partial_function_index_blocks_other_writers and function_index_write_locks_whole_index.

## Entry lists

Hints stayed wrong in three ways, which independent testers (models) found. A GIN function that gives a subset of the stored terms left postings behind, so a search counted a deleted row. A predicate that had become false left its entry, so an empty table gave `23505`.
Both also happened if a row was written under another value of a setting, and deleted under the built-in default. Under any other value, each write scanned and read-locked the index. No read can verify that a computed set of keys is complete.

**Fix.** From cluster version 6, `CREATE INDEX` and `REINDEX` give such an index a second index ID, with one record for each row that lists the keys of its entries. A write reads that record and evaluates nothing for the old row, as in PostgreSQL.
`baltradb_check_indexes()` compares the lists too. Hints remain only for indexes from before the finalization, where these faults stay until the `REINDEX` that the changelog asks for.

An independent tester (a model) showed that the request for each row made a `DELETE` of 20,000 rows exceed the default burst. `UPDATE`, `DELETE`, `MERGE` and cascades now read the lists or hinted entries of a batch together
(`TestBulkWritesReadOldEntriesInBatches`, test/bugs/sql/function_index_delete_exceeds_budget). Another tester found four statements that cannot read ahead, such as an upsert or one with a volatile call.
From their 256th row on, those scan 64 lists at a time, which read-locks some of other rows (`TestUnbatchedWritesScanEntryLists`, test/bugs/sql/function_index_write_with_routine_exceeds_budget). A third tester showed that this made the writer of row 501 wait for an upsert of 500, and was useless in descending order
(test/bugs/transactions/upsert_locks_entry_lists_of_other_rows, test/bugs/sql/descending_upsert_with_function_index_exceeds_budget). A scan now follows the direction of the rows, starts after 2,048 rows if it takes locks, and ends if few rows use it.
Beyond that size the extra locks remain: an unlocked read could be outdated by the time its row is locked. Without lists, such statements still take a request for each row.

**Rejected.** A search could fetch each row and call the function again, but that leaves the false `23505`. The list could be a field of the row, which saves the read, but `CREATE INDEX` would then rewrite every row.

**Cost.** One more key for each indexed row, as large as the keys of its entries together. The read replaces that of the hinted entries.

**Tests.** `TestEntryListsFollowEveryWrite`, `TestReindexAddsEntryListsOnceTheirVersionIsActive`, and test/bugs/sql/changed_gin_function_keeps_deleted_row, changed_predicate_keeps_deleted_entry and default_time_zone_keeps_gin_postings.
The three Go tests above run with and without lists.

## Limit

The search of an exclusion constraint evaluates stored rows in the writer's session, as PostgreSQL does, but can visit more rows.
