# SET DEFAULT left a child that a trigger had skipped

**Found by** an independent tester (a model) of applications' SQL.

**How it showed.** A `BEFORE` trigger returned NULL for a child of `ON DELETE SET DEFAULT`. The parent's deletion committed and left an orphan, where PostgreSQL gives `23503`.

**Cause.** The action checked the removed key again only if the row that it had computed still had that key, and ignored whether it had written that row.

**Fix.** A skipped child also queues the check.

**Tests.** `TestSQL/dml/triggered_changes` and `sql/set_default_leaves_skipped_child`.
