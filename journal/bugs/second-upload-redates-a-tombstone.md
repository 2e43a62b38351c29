# A tombstone that was uploaded to another store got a new time

**Found by** an independent tester (a model) of the operator's tools. A restored cluster deleted databases, created them again, and changed its store. `backup restore` then failed for 28 of 40 live databases.

**Cause.** The cluster forgot a deletion's time with its first upload, and dated the second by the clock. An imported ID can exceed the new cluster's versions, so the tombstone seemed to be that of a later database.

**Fix.** The permanent record of the deletion keeps the time.

**Cost.** 8 bytes per deleted database.

**Test.** `TestTombstoneKeepsItsTimeInEveryLaterStore`.
