# Row templates: an insert with a sequence in one request

Templates were removed after they had [lost an update](bugs/row-template-widens-escalated-lock.md). The parallel confirmation of the sequence value remains.

## Problem

In a block, an insert with a serial ID took three round trips: the request for the value, the leader's confirmation of that reply, and the request that locks and checks the row's keys, which contain the value.

## Options

| Option | Outcome |
| --- | --- |
| Cache values on the query node, or take one with an earlier request | Rejected. A value must follow the block's earlier locks, and a quiet sequence has no gaps. |
| Lock and check with the next statement | Rejected. The client must get a violation from its own statement. |
| Send the row's locks and conditions with a placeholder for the value | Built. |

## Design

The executor encodes the row once with a fixed 63-bit placeholder. Home allocates the value, replaces the placeholder's bytes, and takes the locks and checks the conditions unless that needs a wait.
The statement then runs unchanged, and skips its second request only if every real lock and condition equals a granted one. So user data that equals the placeholder, or a violation, only costs that request.
Storage needs no knowledge of tables.

The first version saved one round trip of the two. The leader still confirmed the reply itself, because a request that a voter confirms in parallel is repeated when that voter is slow, and an allocation would then skip a value.
A seed script that counts on consecutive IDs would notice. Each such request now has a serial number, and home repeats its last answer.

The guess that a wrong template costs nothing else was wrong: its locks last until the block ends. An independent tester (a model) found two regressions from that.
An `ON CONFLICT` that inserted nothing kept its row's parent from being deleted, without a bound, so it now has no template. A descending key kept the placeholder,
which gave `55P03` to blocks that read the IDs above the new one, so home now replaces that encoding too.

A check of conditions also skips its confirmation if an earlier request of the statement has had one.

## Measurements

Alternating runs on three cores of a busy machine. `orm-order-uniform` has three inserts, and ran with 16 clients for 6 s under `testbed` at 3 ms.

| Change | Median block before, ms | After |
| --- | --- | --- |
| Template | 88.6, 95.7, 92.7 | 81.4, 87.6, 84.0 |
| Parallel confirmation, in a binary that also had unrelated later commits | 82.9, 80.4, 76.3 | 66.0, 63.2, 64.3 |

The expected saving of CPU time did not show. `orm-save-uniform` on loopback, with its setup, cost 848 and 821 µs per block before the template, and 864, 837 and 784 µs after. A third earlier run gave no result.

## Not done

- A quiet sequence stores each allocation, which is a second round trip inside the request.
- Inserts of several rows, inserts in a split database and autocommit inserts keep their separate allocation.
- An `UPDATE` of an indexed column and a `DELETE` still lock their index entries in a second request. Those keys depend on the stored row, so home would need the encoding of index keys.
