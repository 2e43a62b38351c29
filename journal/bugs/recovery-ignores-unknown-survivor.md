# A recovery missed a running node that gossip had not found

**Found by** an independent tester (a model) of the storage fixes.

**How it showed.** A new node had replaced the replicas of a node that was down. After the loss of the two others, the old node started, and for up to 15 s neither knew
the other. `range recover` then used the old replicas, and the new node deleted the current ones.

**Cause.** While enough members counted as live, a node tried its join addresses in only 1 of 20 rounds, even one that it had never reached.

**First fix.** A join address whose last attempt failed became a candidate in every round, and the procedure had the operator check `node list`. A recovery that began at once still lost
the row in one run of five.

**Fix.** The command waits until every live node has run for 5 s, and until each either answers or has a closed port. After 15 s it is refused. In those 5 s, the running nodes find one that has started:

- A round tries up to eight missing addresses, instead of a random one.
- The answer to a probe names the node's start, and a prober that knows another start joins it. A node that restarted before its failure was noticed, while its join addresses
  were down, used to stay alone for 4 to 18 s, and now for 1 to 4 s.

**Rejected.** Having the operator declare each lost node. It breaks the released procedure, and the missing survivor is known to nobody who could ask for it.

**Limit.** No node can know of a survivor that has not started, or if neither has an address of the other. A lone prober that suspects several nodes can also take longer than 5 s.

The tester also saw a lasting 409 once: the node of an unsplit replica was a learner of the left side, and so counted as catching up. A learner no longer counts.

**Cost.** A recovery waits for up to 5 s after a node's start, and for gossip's verdict on a host that is silent: 7 s for two of three. While addresses are dead, the whole cluster makes up
to 32 failed connection attempts per second.

**Tests.** `TestRecoveryWaitsUntilStartingNodesHaveBeenFound`, `TestRecoveryIsRefusedWhileARunningMemberDoesNotAnswer`, `TestEveryMemberThatIsDownIsTriedUpToALimit`, `TestProbeOfARestartedNodeJoinsIt`,
`TestUnreachedJoinAddressIsTriedAlthoughEnoughMembersAreLive`, and `TestUnsplitSurvivorIsRefusedOnlyIfItsRangeNeedsItsVote` for the learner. The tester's script depends on timing, and is not in test/bugs.
