# A start on a full disk ended with a division by zero

**Found by** an independent tester (a model) of replication, in about 1 of 700 starts on a full disk.

**Cause.** The compaction scheduler granted a compaction inside `pebble.Open`. `Open` then failed on a write and closed the file cache that the compaction used.

**Fix.** The scheduler grants nothing until `Open` has succeeded. There is no cost.

**Tests.** `TestNoCompactionIsGrantedDuringOpen`, test/bugs/replication/full_disk_start_panics.
