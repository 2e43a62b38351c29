# A large row on a slow link deposes its leader

**Found by** an independent tester (a model).

**How it shows.** On links of 40 Mbit/s, the insert of one row of 15 MiB deposes its range's leader again and again, and takes over a minute or times out.

**Cause,** as read in the code. A Raft message is a one-way message, which `writer.queueFrame` in `internal/rpc/writer.go` does not fragment. The Raft heartbeats wait behind an entry that
takes longer than `electionTimeoutTicks` (`internal/storage/replica/election.go`), so the leadership ends. That aborts the two-phase commit, and `runTwoPhaseCommit` in
`internal/kvclient/twophase.go` sends the row again.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/replication/large_row_on_slow_link_deposes_leader.
