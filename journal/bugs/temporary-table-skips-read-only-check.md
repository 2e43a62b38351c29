# A temporary table exempted a statement from the read-only check

**Found by** the model that fixed it, from the manual's lists of differences and a comparison with PostgreSQL 17.

**How it showed.** In a read-only transaction, `DELETE FROM permanent USING temporary` succeeded if it matched no row, and so did `COPY (DELETE ...) TO`. `COPY FROM` into a temporary table gave `25006`.
No permanent row was ever written.

**Cause.** The check passed a statement that named any temporary table, and left it to the check of each written key. `COPY` checked only its direction.

**Fix.** The binder lists the targets, and the check tests those and the locked tables, also for `COPY`. No cost.

**Test.** `TestSQL/session/read_only_temporary`.
