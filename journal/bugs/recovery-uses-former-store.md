# `range recover` used a former backup store

**Found by** an independent tester (a model).

**How it showed.** The survivor was down during `backup set-store`, and the query nodes had restarted. The recovery was refused although the node's flag named the new store. A survivor without any setting
used the sealed store, dropped 99 rows and revived a deleted database.

**Cause.** Only the system range or a running node could replace the node's setting, and nothing looked for the seal.

**Fix.** Before a plan, a node looks for a later epoch in the stores of its flag and its setting. It builds the setting from that store's markers, and replicates it with the plan. A sealed store is refused.
While the setting's store is valid, each other one gets 2 s. Without that bound, an outdated flag that named a silent store used up the timeout, and every recovery was refused.

**Limit.** The store does not record the restore window, so the survivor's stays. If an abandoned store still answers, and the flag's takes over 2 s, the survivor uses the abandoned one.

**Tests.** `TestSurvivorUsesNoFormerStore` and `TestSilentStoreOfTheFlagLeavesTimeForTheCurrentOne`. In test/bugs: operations/silent_former_store_refuses_recovery,
operations/recover_cannot_use_changed_store and backup/recover_from_unupgraded_survivor_uses_sealed_store.
