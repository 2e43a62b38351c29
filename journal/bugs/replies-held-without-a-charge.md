# Replies were held without a charge, on both node kinds

**Found by** independent testers (models) of containment. Ten reads of 200 rows of 1 MB by `id IN (...)` took a query node of 1 GiB to 1,979 MiB. The storage
node's two cases were read from the code, as siblings of the logins that exhausted its memory.

**Cause.** A fetch collected the replies to all of its keys before the executor charged any. On a storage node, the load of a catalog did not count as a read,
and a reply stopped counting after 1 s even if it was still queued for a paused query node.

**Fix.** A fetch charges each reply before it asks for the next. A catalog load waits for reply memory like any read. After 1 s a reply counts as stalled: it no
longer holds back its database, whose other query nodes must be served, but once stalled replies take 1/24 of the node's memory, connections
with a backlog get no further large reply.

**Tests.** `TestStalledConnectionHoldsBoundedReplies`, test/bugs/containment/key_list_read_memory.
