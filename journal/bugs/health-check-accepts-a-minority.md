# A query node on the minority's side stays healthy

**Found by** an independent tester (a model) of the clients.

**How it showed.** One query node and one of three storage nodes were cut off from the rest. HAProxy kept that query node, and 30 s later 9 to 12 of 30 logins failed.

**Cause.** `checkHealth` accepts an answer of any storage node.

**Open.** No fix was tried. Requiring a majority would also remove every query node when one side of a partition still serves some ranges, so it needs a rule for that case.

**Test.** test/bugs/clients/haproxy_keeps_minority_query_node, expected to fail.
