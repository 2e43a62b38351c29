# The second level of a cascade ran in another order than PostgreSQL's

**Found by** an independent tester (a model) of SQL.

**How it showed.** A plain `DELETE` of two members got `23503` for a pin that its own cascade deletes.

**Cause.** The actions of a level are grouped by foreign key, so that a level takes one round trip. The keys that they remove were numbered in that order. PostgreSQL handles one parent row after the other.

**Fix.** Each removed key records the key whose action removed it, and a level is renumbered by that before it runs (`orderByCause`). The existing test for a child under two actions then sees PostgreSQL's order, and only such a level runs key by key.

**Rejected.** Running every level key by key [spent the default burst](cascade-cancels-parent-check.md) on 10,000 rows.

**Limit.** Of 456 random schemas with up to six tables, one still gave a needless `23503`, on its third level (the expected failure test/bugs/sql/third_cascade_level_gives_needless_23503). Its cause was not examined.

**Tests.** `TestSQL/dml/cascade_levels` and test/bugs/sql/grouped_cascade_reorders_no_action_check.
