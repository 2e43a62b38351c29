# `54000` at `COMMIT`, and the exemptions from the storage ceiling

**Found by** a model's review of the limits that the documents had gained after failing runs. No run shows a fault in them.

**`54000` is unavoidable.** A deferred trigger is a program that starts at `COMMIT`, and whether it ends cannot be decided beforehand. The commit must either stop it with an error,
or let one database hold its locks, memory and disk for ever. Running the trigger at its statement instead would change its result. The error comes only after the trigger has cost
more than a burst while in debt, or has written beyond the ceiling, so a block without deferred triggers gets it only if its replay costs that much.

**The exemptions remain.** A block that adds at most 64 KiB reserves nothing, and a change of leader loses the reservations. Either could be closed only by refusing at `COMMIT`, or by
a replicated write for each statement. Their excess is bounded: a block is admitted only while the database is within its budget, so small blocks add at most 64 KiB per
connection, once, and large ones at most one ceiling per query node.

The harm that the ceiling was to prevent is a full disk, and that is now [refused by itself](full-disk-ends-all-replicas.md), whatever the budgets.
