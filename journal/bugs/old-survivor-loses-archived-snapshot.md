# The backup lost an archived snapshot days after a recovery

**Found by** an independent tester (a model).

**How it showed.** The survivor had been down for over a restore window. Twelve days after `range recover`, `backup restore` lacked an idle database's snapshot.

**Cause.** The survivor's index named objects that a compaction had deleted. Only the archive's review repaired that, and it had passed. The new checkpoints repeated the deleted objects, and the logs that named the archive expired.

**Fix.** The recovery replaces each missing object of a surviving index by its archive in the manifest. With `--skip-restore`, it tries that for 10 s and ignores errors.

**Cost.** One read of the index for each recovered database with an archive. A silent store delays `--skip-restore` by 10 s. An index that an earlier release has recovered is not repaired.

**Tests.** `TestRepairedExtentIndexNamesTheArchivesThatItsSurvivorHasMissed`, test/bugs/backup/old_survivor_loses_archived_snapshot.
