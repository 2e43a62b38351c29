# The index of a retained Raft log had no memory limit

**Found by** a review (by a model). It was not reproduced on processes.

**Cause.** The log keeps up to 8 GiB for lagging followers, or the size of a larger range, and each entry takes 24 bytes of heap. With commands of 300 bytes that is 690 MB, whatever `--memory` says.

**Fix.** Retention also ends once the index takes an eighth of the node's memory. The follower then gets a snapshot.

**Cost.** A node with 512 MiB keeps at most 2.8 million entries. If a snapshot lasts longer than that many commands, it is repeated.

**Tests.** `TestRetentionEndsAtTheLimitOfTheIndex`.
