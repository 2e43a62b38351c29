# After `range recover`, new columns and enum labels showed the values of lost ones

**Found by** an independent tester (a model) of the repair tools.

**How it showed.** The survivor of a split database's home range had missed a migration, whose backfill the other ranges kept. The next
`ADD COLUMN` returned the lost column's values, and rows with a lost enum label read as the next new label. `db check` found nothing.

**Cause.** The recovery advanced only the index IDs. A column's ID is the table's last one plus 1, and a label's stored value follows from its neighbors'.

**Fix.** The catalog's counters record the first index ID after the recovery. The first `ADD COLUMN` of an older table rewrites its rows, which
omits unknown columns. A new label's sort order is shifted by a fraction that each recovery raises. Printing a value without a label gives
`XX000` with a hint, where it could give the next label. That code, unlike `XX001`, makes a statement check for an outdated catalog.

**Rejected.** Skipping column IDs: they are the 1,600 attribute numbers that clients see.

**Cost.** One rewrite for each older table of such a database that gains a column. The counters' record of storage format 3 has an optional field.

**Tests.** `TestNewColumnsOmitTheValuesOfLostColumns`, `TestNewLabelsDifferFromLostLabels`, and test/bugs/replication/recovery_reuses_column_id.
