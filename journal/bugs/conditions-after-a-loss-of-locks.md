# Foreign keys were not verified again after a loss of locks

**Found by** two independent testers (models) of transactions.

**How it showed.** After a leader's crash, a block committed a child whose parent was deleted or had never existed.

**Cause.** Three checks trusted something other than durable data.

1. The recovery of an existence lock did not wait for a deletion that was proposed, and the validation read only the engine.
2. That validation asked whether the key's existence had changed since the snapshot. A parent that was inserted after the snapshot and then deleted had not.
3. A statement's check took a proposed value as proof that a key exists.

**Fix.** The request that recovers locks waits for every earlier commit of their keys. The coordinator then verifies the conditions themselves,
those that a savepoint has undone too. A statement's check passes a proposal only if the stored record exists, and otherwise waits for it.
Validating required keys at the commit was rejected, because it misses the undone conditions.

**Cost.** One more request per range when locks are recovered. A child of a parent that is being replicated waits for that.

**Tests.** `TestLostLocksVerifyAKeyThatIsNewerThanTheSnapshot`, `TestLostInsertSatisfiesNoCondition` in the simulation, the script
`conditions_and_proposals`, test/bugs/transactions/orphan_after_lock_loss and orphan_of_parent_newer_than_snapshot, and
test/bugs/transactions/orphan_of_proposed_parent.
