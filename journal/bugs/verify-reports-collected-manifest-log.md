# A verification reported a collected manifest log as missing

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `backup verify` printed `incomplete` for an intact store while the hourly collection deleted expired logs. A restore reads the manifest in the same way.

**Cause.** A reader follows a listed segment to the empty one that replaces an expired log. Once that was deleted too, it took the segment for lost.

**Fix.** A log without segments counts as deleted if its expiry is within the registry's deletion horizon. Below cluster version 6 there is no registry, and so no proof: the false report remains possible there.

**Tests.** `TestReaderReportsOnlyAnUnexpiredLogThatDisappears`, test/bugs/backup/verify_reports_collected_manifest_log.
