# Quarantines discarded the readable copies of rows

**Found by** an independent tester (a model) of repairs. No release has these. The last two were shown in the simulation only.

| Trigger | Effect | Fix |
| --- | --- | --- |
| Each of three replicas has a different corrupt block. | Two were quarantined for good on the word of the third, which had not read its replica. Its block was unreadable, although both others had it. | Peers send their copies of the damaged keys. A peer reads its whole replica before it confirms a quarantine. |
| A split reads a block that is corrupt on every replica. | All replicas of both sides were quarantined for good. | The leader makes the split's reads before it proposes the split. |
| Two replicas are quarantined, and the intact one is down while their logs are truncated. | It needed a snapshot, which neither could send, so the range never served again. | A quarantined replica retains its log, within the limit for lagging followers. |

**Tests.** test/bugs/operations/three_corrupt_replicas_lose_rows, `TestThreeCorruptReplicasRepairEachOther`, `TestSplitDoesNotQuarantineTheLastCopy`, `TestIntactReplicaReturnsAfterALogTruncation`.
