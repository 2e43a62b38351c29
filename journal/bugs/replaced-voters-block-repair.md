# A corrupt replica that knows no current voter is not repaired

**Found by** a developer, in the simulation, while searching for siblings of [another bug](unapplied-membership-change-blocks-repair.md). Open.

**How it shows.** While a replica is beyond the retained log, all other voters of its range are replaced. If it also has a corrupt block that the installation of a snapshot reads, it is never
repaired and never catches up. The range keeps serving from its other replicas, and no answer is wrong. Removing the replica ends the state.

**Cause.** A repair asks only the members in the replica's own descriptor. Only the snapshot brings a newer one, and its installation needs the repair.

**Considered, not implemented.** The leader could confirm, but the replica cannot tell whether a swap is replacing it, which is the hazard of [a removed voter](removed-voter-confirms-quarantine.md).
The descriptor of the aborted snapshot could name the voters, but after a split they need not hold all keys of the replica. A fix has to exclude both cases.

**Test.** `TestOpenBugReplicaThatKnowsNoCurrentVoterIsNotRepaired`.
