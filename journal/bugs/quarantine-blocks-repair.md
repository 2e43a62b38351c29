# A degraded node's quarantine blocked a repair

**Found by** an independent tester (a model) of replication. Ranges kept two replicas for the 10 minutes in which the only free node stayed degraded.

**Cause.** A degraded node was never a target.

**Fix.** A range with a dead or missing voter and no other target takes a reachable degraded node. The replica moves on once a healthy node has room.

**Cost.** That replica may be slow.

**Tests.** `TestDegradedNodeReplacesADeadOneAsTheLastResort`, test/bugs/replication/quarantine_blocks_repair.
