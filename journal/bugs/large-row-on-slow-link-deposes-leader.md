# A large row on a slow link deposes its leader

**Found by** an independent tester (a model).

**How it showed.** On links of 40 Mbit/s, the insert of one row of 15 MiB deposed its range's leader again and again, and took over a minute or timed out.

**Cause.** One-way messages keep their order, so the Raft heartbeats waited behind the entry for longer than the election timeout. So did the connection's ping, whose timeout closed it.

**Fix.** After a batch of at least 1 MiB, Raft heartbeats to that peer and their responses use the connection of the node heartbeats, for 0.8 s per MiB and at most 11 s. While it reads a large message,
the receiver sends a reply to no call every 200 ms. Every release counts that as an answer and otherwise ignores it, so no cluster version is needed. The first change alone did not help.

**Cost.** In that time, heartbeats are not batched, and do not detect a failure of only the log's connection. An entry that takes over 11 s still ends its leadership.

**Tests.** `TestLargeEntryOnASlowLinkKeepsItsLeader`, `TestReceiverReportsProgressOfALargeMessage`; test/bugs/replication/large_row_on_slow_link_deposes_leader.
