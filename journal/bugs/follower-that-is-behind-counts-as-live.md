# A follower that answered heartbeats counted as healthy, however far behind

**Found by** an independent tester (a model) of replication. `status` was clean 0.2 s after a restart that needed a snapshot, so the documented rolling restart
stalled a commit for 20 s. A follower that got no large packets filled its leader's backlog, and large updates got `53000` from then on.

**Cause.** The status counted every voter whose node answered, and the backlog every entry that a live follower lacked.

**Fix.** The leader's report names the followers that have not caught up, and the status counts those as missing. Having caught up now also means a lag of at
most 64 MiB, and progress within 3 s. A follower without that progress leaves the backlog. After 10 s without progress in any range, its link counts as broken, so
placement moves its replicas.

At first, a quarter of the samples of a healthy cluster then showed a missing replica while small ranges split and merged. The status now lists the ranges again after
300 ms, and counts only a lag that it saw twice.

**Cost.** `status` and `init` report a range as under-replicated for longer, and a follower that a bulk load leaves 64 MiB behind takes no leadership.

**Tests.** `TestVoterThatIsBehindCountsAsMissing`, `TestOnlyALastingLagCounts`, `TestFollowerWithoutAppendsCongestsNothing`;
test/bugs/replication/{rolling_restart_before_catch_up,follower_without_appends_blocks_writes}.
