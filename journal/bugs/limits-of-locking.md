# The remaining failures of a transaction block

**Found by** a model's review of the limits that the documents had gained after failing runs.

Three were fixed: `40001` for [an autocommit `COPY`](implicit-transaction-neither-locks-nor-retries.md), for [a block whose class had idled](running-block-loses-read-locks.md), and at `COMMIT`
[after a crash](crash-admits-conflicting-writes.md) with many locks or a long election. The others follow from serializability, or from the failure model.

**`55P03` and `25P03` behind an idle block.** The holder has shown its client a row, and has written. A statement that changes the row must be ordered after the holder, or the holder must fail. If the holder's
client is itself awaiting that statement, which PostgreSQL allows, neither can ever proceed, and the server cannot see that dependency. So it can only hang, fail the waiter, or fail the holder. It fails the waiter after
5 s, and a holder that has apparently been abandoned after 30 s. [Committing the holder at an earlier version](../reordering-blocks.md) would save some cases, but not one in which a third transaction has seen the change.

**`40001` after idling, and after DDL.** A block that has only read loses its locks once it idles while another waits, because PostgreSQL lets that writer proceed, and the block may never end. If it later writes, and what its client has
seen has changed, no serial order has both. DDL is the same case with the catalog as the data: a block that still holds its locks makes the DDL wait. The only alternative is that every writer and migration waits for every idle reader.

**`40001` at `COMMIT` after a stall.** Home cannot tell a paused query node from a dead one. It must end the locks of a dead one, or their rows stay unwritable for ever. Once a conflicting write has passed, the block cannot commit unless its
replay gives the same results. A longer lease than 1.25 s only moves the limit, and lengthens each outage by as much. The same holds for a block that does not reach a new leader within 350 ms.

**The freeze of up to 10 s.** A stored lock table is valid only if nothing is granted until the next leader takes it over, so the freeze must last as long as the handover. It ends with that operation, and a transfer or
a merge gives up within 10 ticks of Raft. The bound is reached only while the range cannot apply a command, in which case it can commit nothing anyway. It had been 2 s, but ending the freeze early gains no commit and invalidates the table.
