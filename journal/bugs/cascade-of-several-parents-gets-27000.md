# A cascade from several parents gets `27000`

**Found by** an independent tester (a model).

**How it showed.** A statement that deletes several parent rows fails with `27000` if a child's BEFORE trigger changes a child of another of those parents.

**Cause.** `mutationQueue.enforceRemovals` in `internal/sql/exec/mutation_actions.go` calls `splitByKey` for a child with triggers only if there are several searches.
With one foreign key, `modifyChildren` handles the children of all parents under one `readAt`, and `tableWriter.checkUnmodified` rejects a row that the trigger of another parent's child has
written.

**Fix.** If the child has a `BEFORE` row trigger, the action runs for one parent after the other. The children are still read together, and read again only if a trigger has changed one.
An independent tester (a model) then showed that a child which a trigger inserts while keys shift stayed under another parent, as on 063643c6. The action of an update now searches again once a trigger has written the child's table, with one request for each key.
Doing so after any trigger's call exceeded the default burst with a plain `updated_at` trigger, as another tester showed (test/bugs/sql/update_cascade_with_trigger_exceeds_budget).
A trigger's own cascade counts as such a write; a third tester found that it did not (test/bugs/sql/cascade_misses_child_moved_by_nested_cascade).

**Tests.** `TestSQL/dml/deferred_order`, test/bugs/sql/cascade_of_several_parents_gets_27000 and cascade_misses_child_of_trigger.
