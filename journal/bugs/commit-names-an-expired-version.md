# The first write after an idle period had an unknown outcome

**Found by** two independent testers (models), of replication and of the history check.

**How it showed.** A query node had not committed to a database for 12 minutes. Its next `INSERT` met a paused leader, and got `40003` after 1 s.

**Cause.** A commit without reads names the last version that its query node knows as a lower bound. For a resent commit, home searches all history above
that bound for the outcome, and some had expired. The IDs of forwarded statements use the same version.

**Fix.** A version that was learned over a minute ago is fetched again first. Sending the time since the first attempt was rejected, because the
outcome would then depend on a clock.

**Cost.** One more round trip for the first write without reads after a minute without a commit or a login.

**Tests.** `TestCommitAfterAnIdlePeriodNamesARecentVersion`, test/bugs/replication/unknown_outcome_after_idle and test/bugs/history/unknown_outcome_after_quiet_period.
