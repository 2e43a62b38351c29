# Gossip did not find a running survivor

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `range recover` answered that no replica was left, while one ran on a node in every `--join` list.

**Cause.** A node tried its join addresses in only 1 of 20 rounds once it knew as many members as addresses, and counted dead members.

**Fix.** Only live members count.

**Cost.** A small cluster with a node down makes up to one more connection attempt per second and node.

**Tests.** test/bugs/operations/recover_misses_running_survivor, `TestJoinAddressesAreTriedWhileFewMembersAreLive`.
