# A pipeline that restarted to take locks skipped sequence values

**Found by** an independent tester (a model) of the fixes to sessions.

**How it showed.** Without any other client, a long pipeline with two alternating sequences skipped thousands of values. b8828e1 skipped none.

**Cause.** The restart at a Flush reuses 4,096 runs of values, and a run ended at each call of another sequence or with another count.

**Fix.** A run is a range of consecutive values of one sequence, whatever lies between its calls. Only another session's allocation ends it.

**Cost.** None.

**Tests.** test/bugs/clients/pipeline_restart_skips_sequence_values.
The case runs on one storage node without splits, and expects no gap at all. On three nodes, a split and a leader change could each skip up to 1,024 values.
