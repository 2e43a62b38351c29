# A Raft snapshot fills the disk

**Found by** an independent tester (a model).

**How it showed.** A follower that returned with 420 MiB free of 1 GiB accepted a larger snapshot, exited with a full disk, and could not start again. So did a node that accepted a new
replica of 20 MB with 500 MB of history.

**Cause.** The receiver checked no free space, and any error of a transfer stopped the node, as it did on the sender. The offer of a new replica omits the history, and a follower gets no offer.
The partial tables stayed for 2 minutes after each start.

**Fix.** The receiver measures the free space before each write, and leaves 1 GiB, or an eighth of a smaller disk. Any error before the ingestion ends only the transfer. What a failed transfer has written is a lower bound
for the next 2 minutes, so a retry writes nothing until more is free. Meanwhile the node refuses that range's offers, and placement chooses another. A sender that is short of space or cannot prepare
its tables sends keys. A start on a full disk first removes the files of all snapshots. No message changes.

**Rejected.** Comparing the range's size with the free space. It omits the history and the compression, so it both admits snapshots that do not fit and refuses some that do. The sender's table sizes include garbage.

**Cost.** One `statfs` per message. A snapshot that does not fit takes the disk down to its reserve once per 2 minutes. A follower without space for both its replica and the snapshot stays behind.
An error of the ingestion itself still stops the node, as any error of the engine does.

**Faults of the first version.** An independent tester (a model) found the first, and the others came from reading the code.

| Fault | Fix |
| --- | --- |
| A follower below the reserve refused a snapshot of 3 MB, so the leader's failure stopped the range. | The reserve grows with what the snapshot has written, from 128 MiB or a quarter of the full reserve. |
| The removal at a start preceded the directory's lock, so a second process could delete a running node's snapshots. | It holds the engine's lock. |
| A receiver that stayed busy with one message kept one of the sender's two slots, and its tables, without a bound. | The slot is free after 10 s, and the transfer ends after 10 minutes. |

**Tests.** `internal/storage/simulation/snapshot_space_test.go`; test/bugs/operations/{follower_snapshot_fills_disk,snapshot_with_history_fills_disk,small_snapshot_is_refused_below_reserve};
`TestStalledReceiverDelaysNoOtherSnapshot` and `TestSenderReleasesTheTablesOfAStalledReceiver`.
