# A `STABLE` trigger function saw the writes of its statement

**Found by** an independent tester (a model) of SQL results.

**Symptom.** It counted the rows that its `INSERT` or `COPY` had written so far, and a `STABLE` `AFTER` trigger rejected a valid
insert.

**Cause.** The writes were hidden only if the statement or the table's expressions called a user function. Triggers did not count.

**Fix.** Every data-modifying statement and `COPY` hides them, in one deferred call that also runs after a panic. A referential
action counts as a statement of its own, as in PostgreSQL.

**Cost.** None measured.

**Tests.** test/bugs/sql/stable-trigger-snapshot, test/bugs/sql/stable-trigger-sees-copy and `TestSQL/dml/stable_triggers`.
