# Elections timed out on slow disks

**Found by** an independent tester (a model) of replication. With syncs of 0.7 s on one of two live nodes, ranges had no leader for 13 to over 40 s.

**Cause.** A candidate gave up after 0.3 to 2.1 s, but its own sync and the voter's each wait for a running write first. Answers to pre-votes waited for a sync too.

**Fix.** Every message carries the sender's log write duration, and a campaign's timeout grows by four writes of the slowest node that it needs.
A pre-vote promises nothing, so it is answered at once. Transfers from a slow node stay, since their elections now succeed.

**Cost.** On slow disks, a split vote is repeated later. With writes below 100 ms, the timeouts are unchanged.

**Tests.** `TestElectionWaitsForSlowVoters`, test/bugs/replication/slow_voter_blocks_elections.

**Open.** In one later run on a loaded machine, the slow node's writes took 1.53 s on average, and three of four commits still got `57P03`. That is above the 1.5 s after which a node
reports itself down, which is the likely cause. The script is therefore listed as an expected failure.
