# A transition table held a whole cascade

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** A row trigger's transition table held all levels of a cascade.

**Cause.** The whole cascade ran before the first call.

**Fix.** With such a trigger the queue runs in order, and a call closes the table that it reads.

**Random inputs.** 198 of 300 self-referencing cascades differed from PostgreSQL 17. Two still do, in the order of the rows.

**Tests.** `TestSQL/dml/cascade_transitions`, test/bugs/sql/cascade_transition_tables.
