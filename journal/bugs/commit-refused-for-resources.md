# `COMMIT` could fail for a lack of resources

**Found by** an independent tester (a model) of the fixes to sessions, by reading. Clients tend to ignore an error at `COMMIT`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `53000` while a neighbor needed memory | The node interrupted the largest holder's sessions, whatever they were running. | It spares a `COMMIT` for 5 s. It cannot do so for ever, because a deferred trigger may never end. |
| `53000` for a block that is one query, in an overloaded split database | The limit on concurrent commits exempted only interactive transactions. | It exempts every `COMMIT` of a block. This follows from reading; no test overloads a database that way. |

**Unavoidable.** A row that is too large for a storage node with less than the advised 1 GiB gives `53200` at the commit. The limit is that of whichever node leads the range then, and covers
the value that is replaced then, so no check at the statement can rule it out. Admitting the row would exhaust the node's memory.

**Cost.** A neighbor can get `53000` during those 5 s. Blocks that are one query can queue without a limit, as other blocks can.

**Tests.** `TestCommitOfTheLargestHolderIsSpared`.
