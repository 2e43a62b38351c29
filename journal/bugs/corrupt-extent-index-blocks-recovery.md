# A corrupt block of the extent index blocks `range recover`

**Found by** an independent tester (a model).

**How it showed.** With one flipped bit in the only survivor's index of backup extents, the plan was stored and never finished, although the backup had every database. All of them got `57P03`.

**Cause.** `recordStep` read that index in the step's span, also if the step did not use the corrupt replica. And a table was patched only once a peer confirmed its keys. A recovered range has no peer,
so its reads and the node's compactions kept failing on the block.

**Tried.** Ignoring the corruption in `recordStep` alone applied the steps, but the plan did not finish.

**Fix.** `recordStep` uses the readable extents, which can only widen the gap in the history. The survivor first applies the steps that read its tables. It then patches the damage that no replica
needs any more, before it starts the empty and the salvaged ranges. It keeps the unpatched table as `store/corrupt-*.sst`. The check before a plan also reads the headers and the extent index.

**Sibling.** Listing databases returned a corruption error, where every other request is redirected. It is now redirected too.

**Cost.** The copy of the table and the patch block the store's loop.

**Limits.** The table stays corrupt if another replica that overlaps its damage has no source at that moment.

**Tests.** `TestForcedRecoveryPatchesTheTablesThatItAbandons`, `TestListThatReadsCorruptionIsRedirected`, test/bugs/operations/corrupt_extent_index_blocks_recovery.
