# A panic in a freshness check blocks other databases' reads

**Found by** an independent tester (a model), by reading the code.

**How it shows.** The statements that share the check wait until they are canceled. A panic while a tree is built unlocks an unlocked mutex, which ends the process. Only a Go test with an injected panic has shown the former.

**Cause.** The owner of a round released the round and the copy's mutex only on the normal path.

**Fix.** Both are deferred. The reads of a failed round go to home.

**Test.** `TestPanicInFreshnessCheckWakesItsReads`.
