# The upgrade from format 1 left wrong indexes and dependencies

**Found by** an independent tester (a model) of the operator tools.

**Symptom.** A rebuilt index had other keys than its function gave, and admitted a duplicate. `DROP COLUMN ... CASCADE` dropped a
view that did not use the column. An index whose call an overload had captured stayed wrong if that overload had been dropped.

**Cause.** The rebuild set `search_path` to `public`, under which quoted bodies bind otherwise. A view's old dependencies were
merged with the new ones. A dropped overload leaves no trace in the catalog.

**Fix.** The rebuild keeps the database's `search_path`. A view gets only the dependencies of its query. Every index that calls a
function is rebuilt.

**Cost.** The first login after format 1 rebuilds more indexes. A database that the previous release has already migrated is not
repaired: `baltradb_check_indexes()` finds such an index, and `CREATE OR REPLACE VIEW` corrects a view.

**Tests.** test/bugs/operations/upgrade_rebuilds_with_other_search_path and
test/bugs/operations/upgraded_view_depends_on_unused_column.
