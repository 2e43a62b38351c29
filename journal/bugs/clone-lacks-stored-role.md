# A stored `regrole` constant fails in a clone

**Found by** an independent tester (a model) of operations.

**How it shows.** In a clone, a view or a default with the source's `'shop'::regrole` gives `42704`, and `pg_dump` fails.

**Cause,** inferred from the symptom. A stored expression is SQL text, which names the role, and a clone's only role is named after the clone.
PostgreSQL refuses such a constant in a stored expression with `0A000`.

**Open.** No fix has been tried. The same refusal would prevent new cases, but repair no existing definition.

**Test.** test/bugs/backup/clone_lacks_stored_role, expected to fail. It accepts the refusal or a working clone.
