# A statement trigger fired after all levels of a cascade

**Found by** a comparison of random cascades with PostgreSQL 17.

**How it showed.** A parent's `AFTER` statement trigger saw its grandchildren deleted. An `UPDATE OF` statement trigger fired although a cascade into its
own table had replaced it in PostgreSQL. Row triggers of children fired by foreign key, not by parent row.

**Cause.** The queue ran all referential actions ahead of a statement trigger, and ran each foreign key for all parents at once.

**Fix.** The queue always runs in order. A cascade cancels its table's waiting statement triggers and queues those that match it. Several actions of one
level run parent by parent if a child has triggers. Of 500 random schemas with cascades and triggers, 57 differed before, and none now.

**Cost.** 256 bytes per parent key in that last case.

**Tests.** `TestSQL/dml/cascade_statement_triggers`, test/bugs/sql/statement_trigger_precedes_cascade.
