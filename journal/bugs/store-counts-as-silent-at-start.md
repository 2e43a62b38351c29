# The store counted as silent until the uploader ran

**Found by** the model that fixed it, from 9 failures in 100 runs of the tests of commits after an upgrade.

**How it showed.** A commit just after a node's start was acknowledged without waiting for its base image.

**Cause.** The time of the store's last answer was zero until the uploader's goroutine had started, and no commit waits for a silent store.

**Fix.** It starts at the uploader's creation. No cost.

**Test.** `TestStoreIsNotSilentBeforeTheUploaderRuns`. `TestLateRoundMeansASilentStoreOnlyWithoutProgress` relied on the bug for its silent store, and now lets a round pass first.
