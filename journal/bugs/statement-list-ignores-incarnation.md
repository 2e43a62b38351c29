# A new database listed the statements of a deleted one with its name

**Found by** an independent tester (a model) of the operator tools.

**Symptom.** `db statements` showed the texts of the deleted database, with literals, until the new one had a session on that
query node.

**Cause.** The node found its usage table by name alone.

**Fix.** The admin API passes the incarnation of the header that it has read, and the node compares it.

**Cost.** None.

**Tests.** test/bugs/operations/statements_of_deleted_database.
