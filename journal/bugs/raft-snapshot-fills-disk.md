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

**Tests.** `internal/storage/simulation/snapshot_space_test.go`; test/bugs/operations/{follower_snapshot_fills_disk,snapshot_with_history_fills_disk}.
