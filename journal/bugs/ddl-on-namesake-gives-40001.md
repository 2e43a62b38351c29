# DDL on an unused object with a namesake gives `40001`

**Found by** an independent tester (a model). 063643c6 has the bug too.

**How it showed.** A block that could not be replayed got `40001` for a `GRANT` on a schema with the name of a role, or for `ALTER TABLE a.o` while `b.o` existed. It had used none of them.

**Cause.** Every changed object but a function counted as new, and so as possibly hiding any other object of its name.

**Fix.** An object that keeps its name and its schema hides nothing new.

**Tests.** In test/bugs/transactions, grant_on_schema_named_as_role_gives_40001 and altered_namesake_table_gives_40001.

## Names of indexes and array types

**How it showed.** An independent tester (a model) found that a block committed after a new index had hidden its table's name, as in 063643c6.

**Cause.** `hidesObject` compared only the names of whole objects, and so no name of an index, an array type or a built-in type.

**Fix.** An index that is new, renamed or moved to another schema counts as a new name. A new name also fails a block that has used an index of that name, a type whose name differs by the `_` of an array,
or a built-in type of that name. The last is tested under the session's current search path, if that lists `pg_catalog` after another schema.

**Cost.** DDL that gives an index the name of any other kind of object waits for all blocks that hold locks. Equal names of indexes in different schemas cause no wait.

**Tests.** `TestBlockDoesNotOutliveDDLThatHidesAUsedName` and test/bugs/transactions/block_outlives_index_that_hides_its_table.
