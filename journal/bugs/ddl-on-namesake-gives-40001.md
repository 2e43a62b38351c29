# DDL on an unused object with a namesake gives `40001`

**Found by** an independent tester (a model). 063643c6 has the bug too.

**How it showed.** A block that could not be replayed got `40001` for a `GRANT` on a schema with the name of a role, or for `ALTER TABLE a.o` while `b.o` existed. It had used none of them.

**Cause.** Every changed object but a function counted as new, and so as possibly hiding any other object of its name.

**Fix.** An object that keeps its name and its schema hides nothing new.

**Tests.** In test/bugs/transactions, grant_on_schema_named_as_role_gives_40001 and altered_namesake_table_gives_40001.

## Open

An independent tester (a model) found that `hidesObject` ignores the names of new indexes, as in 063643c6. A block then commits after an index has hidden its table's name. No fix has been tried.
The expected failure is test/bugs/transactions/block_outlives_index_that_hides_its_table.
