# A long insert starves beside DDL on another table

**Found by** an independent tester (a model). Release 063643c6 has it too.

**How it shows.** An autocommit `INSERT ... SELECT` of 1 s into a table with a `serial` column does not finish within 20 s, while another session drops and creates an unrelated table about 30 times a second.

**Cause.** A two-phase commit learns of a schema change when it asks for its version, after it has written all intents. The statement adopted the new catalog, but repeated the whole commit, which met the next change.

**Fix.** The commit adopts the catalog, keeps its intents, and asks for its version again. It is still aborted if the change concerns anything that the statement uses.

**Sibling.** A restarted `DO` block adopted no catalog before its commit, so frequent DDL restarted it until it got `40001`. It now adopts them as a query does.

**Cost.** None.

**Tests.** `TestCommitKeepsItsIntentsThroughAnAdoptedSchemaChange`, `TestUnrelatedDDLRestartsAWriteAtMostOnce`, and test/bugs/transactions/long_insert_starves_beside_unrelated_ddl.
