# A resumed node indexed a collected object

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A node paused within 50 ms after it had written an optional base image, for longer than the restore window. Afterwards, a clone at a time in the window got 400. `backup restore` was unaffected.

**Cause.** The export and the batch of a job each had a timeout, but the time between its steps had none. The other nodes collected the archive, which no index had, and the resumed node then added it to the index.
Ordinary extents had the same fault if no other leader had advanced their cursor.

**Fix.** Neither the manifest nor the index gets an export whose oldest object is older than 3/4 of the window, and that age also ends the request to the index. The job exports again, and reports no failure.

**Cost.** A step of the clock by that much, or a shorter window, repeats the uploads that it makes too old.

**Limit.** From reading the code: a request that the node has passed to its transport before the pause can still be delivered after it.

**Tests.** `TestResumedJobRecordsNoCollectedObject`, test/bugs/backup/resumed_node_indexes_collected_image.
