# An idle range stayed under-replicated after a restart

**Found by** an independent tester (a model) of the fixes, once: a rolling restart waited 147 s for `status`. A repetition with 256 KiB ranges showed it in its third pass.

**Cause.** A leader probes a follower that was down. If that follower already had the whole log, the leader stopped ticking at once, and published it as
not caught up. Only the follower's answer to that one last heartbeat could end this, and such an answer can be lost while the connections of a
restarted node open. The range then counted as under-replicated until its next write, and its leadership could not move to that follower.

**Fix.** A leader keeps ticking until it has stopped probing every live follower. In the same workload, 60 restarts then took at most 3 s each.

**Cost.** One more round trip per idle range when a follower returns.

**Test.** `TestIdleLeaderReportsAReturnedFollowerAsCaughtUp`.
