# An outdated disk version confirmed a restored volume

**Found by** an independent tester (a model) of [the confirmation of disks](old-disk-votes.md#the-other-promise-is-now-kept), from the code. 808e25a9, which needs no confirmation, loses the same rows.

**How it showed.** The two oldest of five nodes restarted once. Later all storage nodes failed, the backup store was gone, and node 4 returned from a snapshot of its volume beside a lagging node.
A query returned none of 100 acknowledged rows, although the query node had been running and reachable throughout.

**Cause.** The witnesses are the three oldest live nodes, so their set changes with every restart. The query node learned node 4's version while that was a witness, and kept it without further updates.
Any version that a disk contains is a confirmation, so this one confirmed every later snapshot. A storage node that had stopped being a witness kept outdated versions in the same way.

**Fix.** Whoever remembers a version keeps receiving the later ones. A node saves with each of the nine oldest nodes that holds a version of it, and a query node's announcement returns the versions of all nodes that it names.
Forgetting those versions was rejected: a former witness can hold the only evidence against a node that failed while the older witnesses were down.

**Cost.** A node that writes exchanges its version with up to nine nodes each second in place of three, until the former witnesses restart.

**Tests.** `TestQueryNodeFollowsDiskVersionOfFormerWitness`, test/bugs/replication/former_witness_confirms_old_volume.
