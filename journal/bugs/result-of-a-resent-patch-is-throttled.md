# The result of a resent update could be throttled

**Found by** an independent tester (a model) of the history check, who read it in the code. It was then reproduced below SQL.

**How it showed.** A one-request `UPDATE ... RETURNING` had committed, its reply was lost, and the client got `40003`.

**Cause.** The reply to a resent commit has no row. The read that fetches it counted as running work, which the budget can refuse.

**Fix.** That read belongs to the commit, which is exempt. A suspension in between still gives `40003`. There is no cost.

**Test.** `TestResultOfAResentPatchIsNotThrottled`.
