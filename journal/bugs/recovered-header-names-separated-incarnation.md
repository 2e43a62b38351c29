# A suspended database could not be read after a lost restore

**Found by** an independent tester (a model).

**How it showed.** The survivor of a home range had missed a restore in place. After `range recover --skip-restore`, every query of the operator got `40001`.

**Cause.** A split after the restore had separated the replaced incarnation from the header. A range refuses such an incarnation, because no current one starts outside home.

**Fix.** The recovery's own requests may read it. From cluster version 6 on, the suspension loads its rows into a new incarnation, which starts in home. The recovery also no longer writes its catalog counter
to a key outside the recovered range.

**Cost.** One copy of the database, in that case only.

**Test.** test/bugs/replication/lost_restore_makes_salvage_fail.
