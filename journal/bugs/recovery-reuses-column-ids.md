# After `range recover`, new columns and enum labels showed the values of lost ones

**Found by** an independent tester (a model) of the repair tools.

**How it showed.** The survivor of a split database's home range had missed a migration, whose backfill the other ranges kept. The next
`ADD COLUMN` returned the lost column's values, and rows with a lost enum label read as the next new label. `db check` found nothing.

**Cause.** The recovery advanced only the index IDs. A column's ID is the table's last one plus 1, and a label's stored value follows from its neighbors'.

**Fix.** The catalog counts the recoveries, and each table and composite type records that count at its creation and with each added column. Its next column skips 100 IDs for each
recovery since then, which assumes that the lost commits added no more columns than that to one table. The fields of a composite value have
no IDs, so such a type gains no attribute while a column stores it (`0A000`). A new label's sort order is shifted by a fraction
that each recovery raises. Printing a value without a label gives `XX000` with a hint, where it could give the next label. That code, unlike `XX001`,
makes a statement check for an outdated catalog.

**Failed attempt.** The first `ADD COLUMN` of an older table rewrote its rows. An independent tester (a model) of that fix showed that the statement then
failed for lack of storage budget, and that stored composite values still showed their lost attributes.

**Cost.** `pg_attribute` shows the skipped IDs as dropped columns, and that refusal applies also if the recovery has lost nothing. Two catalog records of storage format 3 have an optional field.

**Tests.** In test/bugs/replication, recovery_reuses_column_id, recovery_reuses_attribute_position and add_column_fails_after_recovery.

## A regression

The [recovery plan](../recovery-plan.md) removed these gaps, because it restores a split database whole, or else suspends it. But an operator can unsuspend or clone that database,
and also the copy of its unsaved rows. Its next column, table or label then showed a lost one's values again. So did those of a database that storage format 3 had recovered.

| Option | Finding |
| --- | --- |
| A flag in the header that refuses unsuspension | A clone has a new header, and the app stays down until its dump is loaded. |
| Refuse all schema changes once the catalog has counted a recovery | It would freeze the schemas of databases that storage format 3 recovered. |
| **Count the recovery in the catalog again** | The count travels with clones and backups, and a restore of an earlier state removes it. |

Columns no longer skip a guessed 100 IDs. The first `ADD COLUMN` of an older table reads its rows, and continues after the highest stored ID, which needs no storage budget.
Index IDs skip 2^20, and labels are shifted, as before. The tests are internal/sql/ddl/recovery_test.go and test/bugs/replication/unsuspended_database_reuses_column_id.
