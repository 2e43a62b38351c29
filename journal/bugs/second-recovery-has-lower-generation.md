# A second recovery from an older replica was deleted

**Found by** a review (by a model) of the forced recovery, and reproduced in the simulation.

**How it showed.** A range was recovered from one node, which was then lost too. The operator recovered the same keys from an older replica, such as a retained unsplit one.
The range map kept the descriptor of the first recovery, so no request reached the new range, and that descriptor then deleted its only replica as obsolete.

**Cause.** A recovery added 2^24 to the survivor's own generation and replica ID, which were below those from which the first recovery had started.

**Fix.** The command sends the descriptors of the range map, and the recovery starts from the highest generation and replica ID that overlap its keys.

**Limit.** If the command's query node and the directory that it asks have both restarted since the first recovery, they know nothing of it. Another query node that still has that route needs a restart.

**Cost.** None. The node protocol changes.

**Tests.** `TestRecoverySupersedesAnEarlierOneFromANewerReplica`.
