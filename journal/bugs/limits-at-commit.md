# `54000` at `COMMIT`, and the exemptions from the storage ceiling

**Found by** a model's review of the limits that the documents had gained after failing runs.

**`54000` is unavoidable.** A deferred trigger is a program that starts at `COMMIT`, and whether it ends cannot be decided beforehand. The commit must either stop it with an error,
or let one database hold its locks, memory and disk for ever. Running the trigger at its statement instead would change its result. The error comes only after the trigger has cost
more than a burst while in debt, or has written beyond the ceiling, so a block without deferred triggers gets it only if its replay costs that much.

**The exemptions were real.** Later runs exceeded the ceiling with [small blocks](small-blocks-exceed-storage-ceiling.md) and with a [change of leader](leader-change-exceeds-storage-ceiling.md). Both are fixed.

The harm that the ceiling was to prevent is a full disk, and that is now [refused by itself](full-disk-ends-all-replicas.md), whatever the budgets.
