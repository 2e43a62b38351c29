# A setval took effect twice

**Found by** an independent tester (a model) of transactions.

**How it showed.** A sequence issued the same values twice after one `setval`: without a fault if its query was retried after a conflict, and after a
leader's crash if its request was sent again.

**Cause.** Only the replay of a block skipped a `setval`; the retry of a statement called it again. And the request had no ID.

**Fix.** A retry repeats the results of every sequence that its first execution has set, those of `nextval` included, so the sequence ends where one execution
would have left it. Each `setval` first takes a version at home, and storage ignores it once the record is at or above that version. An outcome record was
rejected, because those lie in the home range. The request is not abandoned on a cancel, since it could then arrive after its statement had failed.

**Cost.** `setval` takes two commits in place of one. A statement that calls it after 4,096 other changes of sequences is not retried.

**Tests.** `TestResentSetvalAppliesOnce`, `TestRetryRenewsOutdatedValuesWithoutRepeatingSetval`, and test/bugs/transactions/retry_repeats_setval and
resent_setval_applies_twice.

**Second version.** A tester (a model) of the fix found three gaps. A retry with another argument, as from `max(id)`, set the sequence back; it can now only advance it. The record was keyed by the
state's ID, which `ALTER SEQUENCE` changes; it now has the OID. And the record filled after 4,096 calls of `nextval`, which left a gap; it now holds runs. The tests are
test/bugs/transactions/retry_repeats_setval_of_maximum, retry_repeats_setval_after_alter_sequence and retry_after_setval_leaves_gap.
