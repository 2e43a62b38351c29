# Space reclamation waited behind a compaction that kept failing

**Found by** a developer (a model), when `TestRandomCorruptionOfTwoNodes` hung in 4 of 10 runs of seed 5.

**How it showed.** The storage simulation stopped in `ReclaimSpace`. It runs on one goroutine, so the repair of the corrupt table could not start. On a real node the call would wait for that repair.

**Cause.** Pebble prefers a due compaction of level 0 to a manual one. If that reads a corrupt block, it is repeated every second, and the manual one never starts.

**Fix.** Corruption that Pebble finds in the background cancels the running reclamation. The next periodic call starts it again.

**Tests.** `TestReclamationEndsBehindAFailingCompaction`. Seed 5 then passed 24 of 24 runs.
