# A unique index admitted duplicates after a failed upgrade

**Found by** an independent tester (a model) of the operator tools.

**Symptom.** The first login after the upgrade from format 1 rebuilds indexes. If that failed, through the storage budget or an
outage, all of them stayed invalid, and a unique one accepted a duplicate.

**Cause.** One failure undid all rebuilds, the login only logged it, and nothing tried again. Writes relied on the entries of an
invalid index.

**Fix.** Each index is rebuilt under its own savepoint, those of constraints first. A transient error fails the login, and the
next login tries again. While an index of a constraint is invalid, an insert or an update of its columns gives `55000`, with the
next step as a hint.

**Cost.** A table whose unique index cannot be rebuilt refuses new keys until its duplicates are deleted and `REINDEX` has run.

**Tests.** test/bugs/operations/upgrade_rebuild_failure_admits_duplicates, in both variants, and
`TestInvalidUniqueIndexRefusesNewKeys`.
