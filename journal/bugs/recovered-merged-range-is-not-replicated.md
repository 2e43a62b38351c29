# A range that was recovered from before a merge got too few replicas

**Found by** an independent tester (a model) of the recovery's fixes.

**How it showed.** A node was down while its ranges merged and moved. The merged range lost all three replicas, and was recovered from that node. After 90 s, the former right sides still had one or two replicas.

**Cause.** The recovery kept the IDs of the ranges that were merged away. Each node that had applied such a merge held `mergedTombstone` for the ID, and refused every new replica.

**Fix.** The recovered range gets a new ID above 2^40 if a newer descriptor of another range contains its start key. That descriptor comes from the query node's routes, or is the one for which the survivor has retained the replica.

**Cost.** The recovery measures the size of each such range and counts its databases. No format or protocol changes.

**Limits.** The ID stays if neither the query node nor the survivor knows a descriptor from after the merge. A range that was recovered before this fix keeps its ID.

**Tests.** `TestRecoveredRightSideOfAMergeAcceptsNewReplicas`, test/bugs/replication/recovered_merged_range_is_not_replicated.
