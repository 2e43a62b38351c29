# A read beside a deletion saw reclaimed rows

**Found by** an independent tester (a model) of the fixes. Reading the code for its cause showed two siblings.

**How it showed.** While a splitting database was deleted and created again, a read through an index on a paused query node got `XX000`,
"index entry refers to a row that is absent". The trigger is a rare race.

**Cause.** A request reads the engine without a snapshot of it, and afterwards checks that its view still has the header. That check had two gaps.
It was skipped if the read failed, so a reclaimed row became `XX000` or a violated constraint. And a view stops following the header when its
leadership ends, as in a split. A read with a skipped or delegated confirmation could then return a part of the rows.

**Fix.** An absent row and a failed condition are reported only after that check. An attempt whose leadership has ended is redirected.

**Cost.** A read that overlaps a split or a handover is sent again.

**Tests.** The scripts `index_join_during_deletion`, `condition_during_deletion` and `leadership_end_during_read` of `TestScripts`, each of which failed before
the fix. test/bugs/history/read_beside_deletion_gives_XX000 searches for the race.
