# An exchange of gossip panicked a node that had stopped

**Found by** an independent tester (a model).

**How it showed.** A lost node that returned crashed once with `panic: pebble: closed`, while it reopened its directory to join under a new ID.

**Cause.** Closing the gossip does not wait for the exchanges in progress. One of them stored the version clock in the closed engine.

**Fix.** The node's record refuses updates once the engine is about to close. Waiting for the exchanges was rejected, because one can hang on a failed disk.

**Test.** `TestStoppedNodeRefusesToUpdateItsRecord`.
