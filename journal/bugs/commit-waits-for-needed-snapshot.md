# A commit waited without limit for a follower that acknowledged nothing

**Found by** a model that read the replication code.

**How it showed.** One of three nodes was down, and another had just returned and needed a snapshot of 360 MB over 60 Mbit/s. An `INSERT`
with `statement_timeout = '2s'` took 97 s. A follower that never receives its entries would have blocked it for good.

**Cause.** Raft keeps a leader whose heartbeats a majority answers, and a commit that has been proposed has no timeout.

**Fix.** After 11 s without a new commit index, the leader ends its leadership but not its term, and starts another once the abandoned entries are applied.
A new term would restart the snapshot. The same `INSERT` now gets `40003` after 21 s, and a later login `57P03` after 10 s.

**Cost.** The range refuses reads too, until the follower has caught up. A single entry that takes over 21 s to replicate gives `40003`.

**Tests.** `TestLeaderWithoutAcknowledgmentsFailsItsCommandsAndKeepsItsTerm`. `TestRandomStalledLeaders` checks the history across such stalls: 300 seeds
had over 190 of them, most with a split, merge or membership change pending.
