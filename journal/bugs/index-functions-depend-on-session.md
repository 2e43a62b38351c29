# The functions of an index ran under the writing session's role and settings

**Found by** an independent tester (a model) of roles.

**How it showed.** A role with only `DELETE` and its own `lower()` removed another row's entry from a unique index, and left a dangling one. With a domain `pg_temp.text`, an `UPDATE` of one column
revealed another, and a cascade ran the role's code as the child's owner. `DELETE` needed `EXECUTE` on an index's function. A `DELETE` in another time zone also left entries behind.

**Cause.** An old entry is found by computing its key again, which PostgreSQL never does. That ran in the session's context, for every index and generated column, whichever columns had changed.

**Fix.** An update skips an index whose inputs are identical. It computes a generated column only if it assigns an input or has a `BEFORE` trigger, as in PostgreSQL.
Every evaluation of an index expression with user code, in a write, a build, an exclusion check or `baltradb_check_indexes`, runs in the [restricted mode](maintenance-runs-role-code.md) with the owner's login defaults.
The writer needs `EXECUTE` only for a new entry.

**Rejected.** PostgreSQL's `pg_catalog, pg_temp` would fail each insert whose function calls a helper without a schema, which PostgreSQL accepts. The owner's path alone would let a role with `CREATE` on `public`
add an overload, so unqualified names also ignore the objects of other roles.

**Cost.** About 1 µs for each evaluation: an inserted row took 4.1 to 6.3 µs in place of 3.2 to 5.5, in three alternating runs on a busy machine.
A function that is declared `IMMUTABLE` no longer sees the session's settings, so its existing entries can need `REINDEX`.

**Tests.** `TestSQL/access/index_functions`, `TestIndexFunctionUsesTheLoginDefaultsOfTheOwner`, test/bugs/roles/delete_under_other_search_path_corrupts_index, update_reveals_unreadable_column,
write_requires_execute_on_index_function and cascade_runs_role_code_as_owner.
