# A duplicate key panicked in the check of an exclusion constraint

**Found by** an independent tester (a model) of applications' SQL.

**How it showed.** A multi-row `INSERT` with a duplicate primary key and a NULL range gave `XX000` in place of `23505`.

**Cause.** Until its key is checked, the duplicate replaces the stored row in the write buffer. The stored row's index entry then led a neighbor's check to a NULL range.

**Fix.** The check ignores such a row, and the key's check fails the statement.

**Tests.** `TestSQL/ddl/exclusion_ranges` and `sql/duplicate_key_panics_exclusion_check`.
