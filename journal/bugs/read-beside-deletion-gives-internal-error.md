# A read beside a deletion gets `XX000`

**Found by** an independent tester (a model) of the fixes.

**How it showed.** While a splitting database was deleted and created again, a read through an index on a paused query node got "index entry refers to a row that is absent". The trigger is a rare race.

**Cause.** Unknown.

**Open.** No fix has been tried.

**Test,** expected to fail: test/bugs/history/read_beside_deletion_gives_XX000.
