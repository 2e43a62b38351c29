# Recovery as one durable plan

## Problem

`range recover` was a loop in one request, over a range map that it changed itself. Four cases failed: a range without a replica could not be restored
from a complete backup, two kinds of returning nodes deleted the last copy, and an interrupted request hid the remaining keys. About 41 bug files concern recovery and
old disks (inherited, model-labelled). A split database continued with parts of transactions, so each SQL allocator skipped a guessed gap: 2^20 index IDs, 100 column IDs and
a fraction of an enum's sort order.

## Decision

- `recovery.MakePlan` is a pure function of a survey of all running nodes. It cuts the keys at every known bound, and gives each segment without a majority to the node with its newest copy.
- The plan's coordinator stores it first, and repeats four idempotent phases until they succeed. Each recovered span is recorded atomically with its range.
- The lost nodes are a cluster setting whose revision is the plan's version, so it needs no system range. Connections with them are refused.
- The affected databases are fenced on every node until the plan ends. Each gets the newer of its surviving and its saved state: the backup is newer if its last version exceeds the source's.
  A split database always gets the saved one, and is suspended without it. That removes the SQL gaps and the queue of requests for base images.
- A replica that a snapshot must replace while it may be a last copy leaves a Pebble checkpoint.

## Options

None of these was measured; they were decided by argument.

| Option | Why not |
| --- | --- |
| Refuse the snapshot while the right side has no majority | [Built earlier](bugs/snapshot-removes-only-copy-of-right-side.md): it blocked the left side's failover. |
| Copy the last copy into a table file | The time grows with the range. A checkpoint is one flush and hard links. |
| Use only the backup for keys without a current voter | Clusters without a store, or with one that was down, would lose what an obsolete replica has. |
| Always prefer a surviving voter | A voter that was down for a day would discard a day of uploaded commits. `--skip-restore` keeps this behavior. |
| Store the plan in the system range or the backup store | The first may be lost, and the second is optional. |
| Declare only the members of the lost ranges lost | They are unknown if the range map is lost too. |
| Pause placement during the survey | It needs durable state before the plan exists. Two surveys that agree exclude a range in motion instead. |
| Keep a split database's ranges if they seem current | Survivors cannot prove that they lack no commit. Rows with unsaved commits are kept in a suspended copy. |

## Wrong guesses

The first version refused a range that the last plan had already recovered. That broke clients that send one request for each listed range, so such a request now returns that plan.

It also added the saved extents to the surviving extent index. `TestRangeRecovery` then could not read a past state at seeds 2 and 7. That was attributed to an unrecorded upload, and the whole index
was replaced. The cause was an unfenced uploader, and the replacement [lost other history](bugs/recovery-breaks-extent-index.md).

Suspension did not make the SQL gaps unnecessary, because it can be lifted. [They came back](bugs/recovery-reuses-column-ids.md#a-regression) for the databases that are not restored.

## What remains

Versions, generations and the system range's IDs still skip a gap, because the lost nodes issued values that no survivor knows. The version clock now jumps once for a plan, not for each range,
which removed the gap of 407 days. One node restores all databases, 32 at a time; that was not measured at scale.
