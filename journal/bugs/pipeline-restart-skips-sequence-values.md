# A pipeline that restarts to take locks skips sequence values

**Found by** an independent tester (a model) of the fixes to sessions.

**How it showed.** Without any other client, a long pipeline with two alternating sequences skipped thousands of values. b8828e1 skipped none.

**Cause,** from reading the code. The restart at a Flush, which ended the `40001` of such pipelines, reuses only 4,096 sequence changes.

**Open.** No fix has been tried.

**Tests,** expected to fail: test/bugs/clients/pipeline_restart_skips_sequence_values.
