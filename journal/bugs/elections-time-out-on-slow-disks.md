# Elections timed out on slow disks

**Found by** an independent tester (a model) of replication. With syncs of 0.7 s on one of two live nodes, ranges had no leader for 13 to over 40 s.

**Cause.** A candidate gave up after 0.3 to 2.1 s, but its own sync and the voter's each wait for a running write first. Answers to pre-votes waited for a sync too.

**Fix.** Every message carries the sender's log write duration, and a campaign's timeout grows by four writes of the slowest node that it needs.
A pre-vote promises nothing, so it is answered at once. Transfers from a slow node stay, since their elections now succeed.

**Cost.** On slow disks, a split vote is repeated later. With writes below 100 ms, the timeouts are unchanged.

**Tests.** `TestElectionWaitsForSlowVoters`, test/bugs/replication/slow_voter_blocks_elections.

## Writes above 1.5 s

The script still failed in one of three runs. Its disk takes 0.7 s per sync, one at a time, and the checkpoint's syncs raise a log write to 1.2 to 1.9 s.

**Causes.** After 1.5 s of one write a node goes out of service, until the first tick after that write. It drops all Raft messages meanwhile, and so the
vote that the write has just made durable. Separately, the save of the peers' disk versions queued a write behind each running one, so the vote, the leader's first entry
and the commit each waited for two.

**Fix.** Going out of service only helps if others can take over. A node with a stalled log write now stays if a range has no majority without it, and no range
that it leads has one. A peer that is as slow does not count. The disk versions join the next write, or wait until the log is idle. The script passed 18 of 18 runs.

**Rejected.** Fewer checkpoints on a slow disk, which would widen the window in which a damaged last frame passes for a torn one.

**Cost.** Such a node passes `/healthz`. A hung write takes it out of service after 5 s in place of 1.5 s.

**Test.** `TestRequiredVoterServesThroughStalledWrites`.
