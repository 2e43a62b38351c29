# A row template widened an escalated lock, and an update was lost

**Found by** an independent tester (a model).

**How it showed.** A block deleted a row with a unique name, locked 20,000 rows of another table, and inserted that name again with a serial ID. It then took no locks in a third table.
Another session's update there was acknowledged, and the block's commit overwrote it.

**Cause.** `Details.Span` of a reply is an escalated row lock if the status is OK, and the subject of the failure otherwise. The check of a [row template](../row-templates.md) stored the violated key there,
and then discarded its error. The coordinator took the span from that key to the end of the escalated lock for a grant.

**Options.** Restoring the span fixes this case. But a template also took its locks outside the usual path, where nothing waited for earlier commits or reported an escalation, and it then advanced the snapshot.
It had already caused two other bugs.

**Fix.** Row templates are removed. Home ignores the template of an older query node, which then locks and checks the row in a second request, so no cluster version is needed.
The other code that sets `Details.Span` fails its request or serves one without locks, and each attempt starts with an empty reply.

**Cost.** An insert with a sequence value in a block takes one more round trip. When templates were added, that was about 2 ms per insert at a round trip of 3 ms. It was not measured again.

**Tests.** `TestReinsertedKeyDoesNotWidenAnEscalatedLock` and test/bugs/transactions/row_template_widens_escalated_lock.
