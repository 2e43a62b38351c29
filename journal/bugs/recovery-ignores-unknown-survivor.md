# A recovery missed a running node that gossip had not found

**Found by** an independent tester (a model) of the storage fixes.

**How it showed.** A new node had replaced the replicas of a node that was down. After the loss of the two others, the old node started, and for up to 15 s neither knew
the other. `range recover` then used the old replicas, and the new node deleted the current ones.

**Cause.** While enough members counted as live, a node tried its join addresses in only 1 of 20 rounds, even one that it had never reached.

**Fix.** A join address whose last attempt failed is a candidate in every round. Nodes that have no address of each other cannot meet, and no node can know that one is
missing, so the procedure also has the operator check `node list`.

The tester also saw a lasting 409 once: the node of an unsplit replica was a learner of the left side, and so counted as catching up. A learner no longer counts.

**Cost.** Up to four failed connection attempts per second in the whole cluster, for as long as a join address is dead.

**Tests.** `TestUnreachedJoinAddressIsTriedAlthoughEnoughMembersAreLive` covers the list of candidates, and `TestUnsplitSurvivorIsRefusedOnlyIfItsRangeNeedsItsVote` the
learner. The tester's script, whose verdict depends on timing, failed four times of four before, and passed four of four after.
