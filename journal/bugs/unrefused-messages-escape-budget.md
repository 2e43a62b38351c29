# Messages that are never refused escaped the budget, and a long `COMMIT` did not

**Found by** an independent tester (a model) of containment. Pipelines of empty queries, or of `BEGIN` and `ROLLBACK`, raised a neighbor's median from 1.5 to
over 150 ms. A `COMMIT` with a comment of 260 bytes got `53400`.

**Cause.** Those messages never stepped the meter or asked the budget. The exemption of `COMMIT` from the check before a parse was bounded in bytes.

**Fix.** After about eight replies, or 512 other messages, without an admitted statement, a session steps its meter, and sleeps 5 ms if its database is refused.
Sleeping for each message was rejected, because the rest of a failed `COPY` can have a million. The exemption now covers 128 tokens and 64 KiB.

**Cost.** None.

**Tests.** `TestWorkThatIsNeverRefusedIsDelayedInDebt`, `TestCommitOverBudgetReplaysItsBlockAndRunsItsDeferredChecks`,
test/bugs/containment/unthrottled_message_flood and commit_with_comment_throttled.

**Sibling.** An empty query, such as a pool's `;` or `-- ping`, got `53400` if the parse cache lacked its text. It now has the exemption of `COMMIT`. The test is `TestEmptyQueriesAreNeverThrottled`.
