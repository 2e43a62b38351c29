# An address belonged to the node with the higher ID

**Found by** two independent testers (models) of replication. A node that restarted at a dead node's address got no Raft message for 10 s. A node that had run
briefly with an empty directory left its temporary ID as a voter of every range for 5 minutes.

**Cause.** Of two nodes at one address, the lower ID always counted as replaced, and the transport dropped messages to it.

**Fix.** A live node replaces those at its address that are down, whatever their IDs, and that lasts until they return. Of two that gossip still considers
live, the later start wins. A wrong clock can only delay a rebuild by gossip's few seconds: the flag no longer suppresses messages or overrides heartbeats.

**Cost.** A node whose address another takes while it restarts is always rebuilt at once.

**Tests.** `TestLatestStartAtAnAddressReplacesTheOthersWhateverTheirIDs`, `TestViewFollowsRestartsAndReplacements`;
test/bugs/replication/address_of_dead_node, test/bugs/replication/temporary_empty_directory.
