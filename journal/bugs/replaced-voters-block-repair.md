# A corrupt replica that knows no current voter is not repaired

**Found by** a developer, in the simulation, while searching for siblings of [another bug](unapplied-membership-change-blocks-repair.md). Open.

**How it shows.** While a replica is beyond the retained log, all other voters of its range are replaced. If it also has a corrupt block that the installation of a snapshot reads, it is never
repaired and never catches up. The range keeps serving from its other replicas, and no answer is wrong. Removing the replica ends the state.

An independent tester (a model) of the storage found a worse form, also on 063643c6: one voter is replaced, and the other fails. The range then stays unavailable, although two of its three voters are live.

**Cause.** A repair asks only the members in the replica's own descriptor. Only the snapshot brings a newer one, and its installation needs the repair.

**A rejected attempt.** Asking the leader too, and accepting its confirmation, ended that outage in one run on processes. But the replica cannot tell whether a swap is replacing the leader, which is the hazard of
[a removed voter](removed-voter-confirms-quarantine.md): a range that never serves again.

**Considered, not implemented.** The descriptor of the aborted snapshot could name the voters, but after a split they need not hold all keys of the replica. A fix has to exclude both cases.

**Tests.** `TestOpenBugReplicaThatKnowsNoCurrentVoterIsNotRepaired`, test/bugs/operations/unknown_voter_cannot_repair_lagging_replica.
