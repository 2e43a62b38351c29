# A started query lost the settings that it had changed

**Found by** an independent tester (a model). 83917fea does not have it.

**How it showed.** The query of a loop called a function that deleted a row, and a trigger of the cascade counted in a setting. After 99 rows the count was 1. A routine that fetched from another cursor lost that cursor's `set_config` too.

**Cause.** A query shares the session's settings only if the binder finds a change in the code that it reaches, and the binder follows neither cascades nor cursors. Every later row ran under the
[settings of the start](../started-queries.md), and the session's replaced the result.

**Fix.** The cursor compares the settings after each row. If the query has changed one, it shares those of the session from then on. If the session had changed one first, there are two versions, and the row gives `0A000`.

**Rejected.** Following cascades in the binder leaves every other route open.

**Limit.** After a change by the session, such a query's assignment of the value that a setting had at the start is invisible, and is lost.

**Tests.** `TestQueryKeepsTheSettingThatATriggerOfItsCascadeChanges` and test/bugs/sql/loop_loses_setting_of_cascade_trigger.
