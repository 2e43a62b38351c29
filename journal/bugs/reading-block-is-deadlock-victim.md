# A block that only read got `40P01`

**Found by** an independent tester (a model) of the fixes, in a split database, beside blocks with a cursor.

**Cause.** A block with a cursor cannot be replayed, so the reader was the victim. Its replay then saw the writer's commit, and diverged.

**Fix.** A victim whose locks are optional, and whose class has not been writing, loses its locks and continues at its snapshot, as after any long wait.

**Cost.** If that block writes after all, it is replayed then, and can get `40001`.

**Tests.** `TestVictimThatOnlyReadsContinuesWithoutLocks`. The tester's load takes 40 s and is not in the repository; it passed once after the fix.
