# Functions of a table rewrite saw the half-copied table

**Found by** an independent tester (a model) of SQL results.

**Symptom.** `ALTER COLUMN TYPE ... USING f(x)`, where `f` reads the table, stored NULL for references to later rows. A volatile
default, a generated column and `REFRESH MATERIALIZED VIEW` had the same fault.

**Cause.** The definition with the new, empty storage was saved before the functions ran, and they plan against the current
catalog.

**Fix.** Each transform, and the query of a refresh, runs under the catalog from before the new storage. A write of such a
function to the table would go to storage that is about to be dropped, so it gives `55006`.

**Cost.** None.

**Tests.** test/bugs/sql/rewrite-reads-own-table, `TestSQL/ddl/called_functions` and `TestRewriteRefusesChangesByItsFunctions`.
