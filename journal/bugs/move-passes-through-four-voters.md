# A move passed through four voters

**Found by** an independent tester (a model) of replication. When a failure domain was lost during a drain, or a replacement node failed during its
rebuild, some ranges had four voters, two of them in the failed domain, and no leader until those returned.

**Cause.** A move promoted the new replica and demoted the old one in two changes. With three domains, both are in the same one.

**Fix.** One joint configuration swaps them, so the two voters that stay are a quorum throughout. Demoting first was rejected: it only moves the
weakness to the other two domains. The descriptor marks the incoming and the outgoing voter, and everything outside Raft treats both as voters. That is safe for
read confirmation, because a majority of all four meets every quorum. A leader that stays ends the joint state by itself. Placement now chooses the
replaced voter at the promotion.

**A failed attempt.** Seed 933 of 1,000 then left a range without a leader. Only the demoted voter knew that its demotion was committed, so the others still
needed its vote. Its log was longer, so it refused, and as a learner it could not campaign. A learner now answers a pre-vote with a committed entry, from which
the candidate learns of the change.

**Cost.** Descriptors and log entries have two new forms. Reads wait for the end of the joint state, one round trip, if two of its four voters are down.

**Tests.** `TestSwapSurvivesTheLossOfAnyDomainAtAnyStep`, `TestNextLeaderCompletesTheSwapOfItsPredecessor`,
`TestDemotedVoterWithTheLongestLogBlocksNoElection`, swaps in the random simulation;
test/bugs/replication/{domain_loss_during_move,replacement_node_fails_during_rebuild}.
