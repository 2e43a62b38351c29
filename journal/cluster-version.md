# The cluster version, and settings that every node holds

**Problem.** At 808e25a9 the handshake required equal versions and the engine raised its format at `Open`. Every upgrade stopped all
databases, and none could be rolled back. Inherited figures for a scripted full stop at 1,000 operations/s: 3,265 connection errors, 1,607
times `57P01`, and a stall of 4.3 s. The backup store and the lost nodes of a recovery needed the same thing as a version: one fact, decided
once, and known to every node even while the system range is down.

## Where the settings live

| Option | Verdict |
| --- | --- |
| Read the system range and cache for 1 s, as the default budget did | Rejected. Creations got 503 whenever that range was down, and 3,000 polling nodes would keep it awake. |
| Gossip a revision and fetch along a tree, as the layout does | Rejected. The layout is large and changes often. Settings take a few hundred bytes and change a few times a year. |
| One typed record | Rejected. An older leader of the system range would drop a later release's fields. |
| A map of raw JSON values with one revision each | Chosen. The merge takes the higher revision per name, so it is commutative, and any path may carry it. |

The system range's leader commits a change and pushes it to the live nodes. Gossip's periodic exchange repairs a missed push, a new leader
publishes what its predecessor had only committed, a joining node receives the settings with its ID, and a query node with each announcement's reply.
An idle cluster sends no further message. The leader merges its own copy into the stored record, so a recovery of the system range from an older replica loses no setting.

## Finalization

One step is unsafe. The command sees only new binaries; a node then restarts with the old one; leader A learns of the activation and writes a new
format; follower B has not learned of it yet, becomes the leader, and replicates that entry to the old binary. So the version first becomes
required, durably on every storage node with replicas, and only then active. CockroachDB's fence versions have the same purpose.

Query nodes have no durable registration, so the command cannot know them all. It does not need to: raising the required version closes the connections of
older nodes, and a refused handshake tells a node to exit. A node of another cluster gets no version in its refusal, because a reused address must not end a healthy node.

The engine's format number is not raised at a finalization. The node's record already holds the required version, and a second copy could only disagree with it.
The engine's number stays at 4, which makes the releases that know no settings refuse the directory.

**A wrong first version.** The target of a finalization was the highest version among the nodes that answered. A test in which the only upgraded
storage node was briefly listed as down then reported success without doing anything. The target now includes the version of the node that serves the request.

## Not rolling: the step from 808e25a9

It could roll only if the replaced backup and recovery mechanisms stayed beside the new ones until a finalization. One last full stop lets them be deleted.

## The first gated change, and its test

Version 5 stores a database's header as a tagged record. The positional one was encoded again at each schema change, so an older leader would have dropped any later field,
such as a new limit of the budget. The header now carries its unknown fields through messages and rewrites. The prefix of the new encoding is zero in two bytes, which no encoder of the old one produces.

`make test-upgrade` builds the last commit of version 4, and changes the storage nodes' binaries forth, back and forth again under `workload verify` with `--no-faults`, before it finalizes.
With the gate removed, it failed at the first upgraded leader: the older followers could not apply its entry and exited. Query nodes change their binary between rounds, because a stopping one still closes its sessions.
