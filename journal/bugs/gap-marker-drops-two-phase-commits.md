# The backup omitted commits that followed a forced recovery

**Found by** an independent tester (a model) of the operator's tools, and one of client histories.

**How it showed.** After `range recover` of a split database, the first acknowledged commits were missing from every later snapshot and from `backup restore`. The live database had them.

**Cause.** The recovery marks a gap while the home range already reads an image. That image closed the later gap too, so the marker's change started the next extent. It had no incarnation, and
an export reads the chunks of two-phase commits in the incarnation of its first change.

**Fix.** The marker's change has the current incarnation, and an image closes no gap that was marked after its version. `--accept-old-disk` uses the same marker.
The leadership keeps the highest such version too. Reading the first fix showed that the eviction of an idle database during a slow upload lost it.

**Cost.** One more image in that case, and for an evicted database whose range has marked another's gap during its image.

**Tests.** `TestImageDoesNotCloseALaterGap`, `TestGapVersionOutlastsTheEvictionOfItsDatabase`, test/bugs/backup/backup_omits_commits_after_recovery.
