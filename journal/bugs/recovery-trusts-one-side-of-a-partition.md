# `range recover` replaced a serving majority

**Found by** an independent tester (a model) of the recovery.

**How it showed.** One storage node was cut off from the two others, but not from the query node. `range list` showed every range as unavailable, although commits succeeded.
`range recover` was accepted and chose the isolated replica, so 20 of 20 acknowledged rows were lost.

**Cause.** The command took the members from one node's gossip, and asked none that it listed as down.

**Fix.** It also asks those members, the directories and the join addresses. While a storage node answers that the list does not have as live, it waits for up to 15 s, and is then refused.

**Cost.** Each range takes 1 s longer while a lost host is silent. A partition between running storage nodes prevents every recovery until it ends, or one side is stopped.

**Limit.** `range list`, `node list` and `status` still show the view of one side. A node that needs over 1 s to answer is not noticed.

**Tests.** `TestRecoveryIsRefusedWhileAPartitionedNodeAnswers`. The tester's script takes a minute, and is not in test/bugs.
