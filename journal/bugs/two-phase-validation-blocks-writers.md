# The validation of a two-phase commit blocks all writers

**Found by** an independent tester (a model).

**How it shows.** One report statement stops every write of its database, also to unrelated tables, for as long as its commit validates its reads.

**Cause,** as read in the code. A two-phase commit takes its version before it validates, which holds back the resolved version of the change log. The backup's rule then counts the backlog
as unlimited ([cost](../backup-lag.md#cost)), and no commit of the database is exempt.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/backup/two_phase_validation_blocks_writers.
