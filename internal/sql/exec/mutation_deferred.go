package exec

import (
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// allConstraints is the key of SET CONSTRAINTS ALL among constraint OIDs.
const allConstraints catalog.OID = 0

// DeferredChecks holds a transaction's deferred checks and constraint triggers, and its SET CONSTRAINTS modes. The zero
// value is empty. Its memory stays charged to the meter until the transaction ends.
type DeferredChecks struct {
	// Existing elements are never modified, so a copy of the struct is a snapshot.
	events []deferredEvent
	modes  map[catalog.OID]bool // True for DEFERRED.
}

// deferredEvent has exactly one field that is not nil.
type deferredEvent struct {
	check    *deferredCheck
	keyCheck *keyCheck
	call     *TriggerCall
}

// deferredCheck is a parentCheck or, with isRemoval, the NO ACTION check of a parent's former values.
type deferredCheck struct {
	parentCheck
	isRemoval bool
	plannedBy *catalog.Catalog
}

// DeferredMark is a position in a DeferredChecks.
type DeferredMark struct{ snapshot DeferredChecks }

// Mark returns the current position, for a savepoint or a statement restart.
func (d *DeferredChecks) Mark() DeferredMark { return DeferredMark{*d} }

// RollbackTo restores the state at mark, and invalidates later marks.
func (d *DeferredChecks) RollbackTo(mark DeferredMark) { *d = mark.snapshot }

// Reset ends the transaction.
func (d *DeferredChecks) Reset() { *d = DeferredChecks{} }

// IsEmpty reports whether Flush has nothing to do.
func (d *DeferredChecks) IsEmpty() bool { return len(d.events) == 0 }

// HasTriggerEvents reports whether a change of the table has a pending trigger or foreign key check. Key checks do not count,
// because PostgreSQL queues them only for conflicts.
func (d *DeferredChecks) HasTriggerEvents(tableOID catalog.OID) bool {
	return slices.ContainsFunc(d.events, func(event deferredEvent) bool {
		switch {
		case event.check == nil:
			return event.call != nil && event.call.Table.OID == tableOID
		case event.check.isRemoval:
			return event.check.reference.Parent.OID == tableOID
		}
		return event.check.reference.Child.OID == tableOID
	})
}

// Flush runs the pending checks. Call it before every commit.
func (d *DeferredChecks) Flush(environment *Environment) error {
	// A trigger can defer further work.
	for !d.IsEmpty() {
		due := d.events
		d.events = nil
		if err := runDeferredEvents(environment, due); err != nil {
			return err
		}
	}
	return nil
}

// runDeferredEvents has the outcome of running events in their order. It first tries all checks in one batch, because a trigger
// that invalidates one queues a check of its own. After a violation, it runs each half of events in that way.
func runDeferredEvents(environment *Environment, events []deferredEvent) error {
	ctx, txn := environment.StatementContext, environment.Txn
	calls, checks := splitBy(events, func(event deferredEvent) bool { return event.call != nil })
	if len(calls) == 0 {
		return runCheckEvents(environment, checks)
	} else if len(checks) == 0 {
		return runCallEvents(environment, calls)
	}
	// A violation of an earlier statement must not be taken for one of checks.
	if err := txn.Check(ctx); err != nil {
		return err
	}
	savepoint := txn.Savepoint()
	err := runCheckEvents(environment, checks)
	if err == nil {
		err = txn.Check(ctx)
	}
	if err == nil {
		return runCallEvents(environment, calls)
	} else if sqlstate.Convert(err).Code[:2] != "23" {
		return err
	}
	txn.RollbackTo(savepoint)
	if events, err = postponeExclusionChecks(environment, dropRepeatedKeyChecks(events)); err != nil {
		return err
	}
	if err := runDeferredEvents(environment, events[:len(events)/2]); err != nil {
		return err
	}
	return runDeferredEvents(environment, events[len(events)/2:])
}

// dropRepeatedKeyChecks keeps only the last check of each key, because PostgreSQL queues none for the first row that has a key.
func dropRepeatedKeyChecks(events []deferredEvent) (kept []deferredEvent) {
	isChecked := map[string]bool{}
	for _, event := range slices.Backward(events) {
		if check := event.keyCheck; check != nil && check.index.Constraint != catalog.ConstraintExclusion {
			key := check.encodeKey(check.values)
			if isChecked[key] {
				continue
			}
			isChecked[key] = true
		}
		kept = append(kept, event)
	}
	slices.Reverse(kept)
	return kept
}

// postponeExclusionChecks moves an exclusion check that conflicts with a later event's row behind that event, because PostgreSQL
// queues a check only for the later row. It drops no check, since the earlier row can have other conflicts.
func postponeExclusionChecks(environment *Environment, events []deferredEvent) ([]deferredEvent, error) {
	slots, lastPositions, queries := make([][]deferredEvent, len(events)), map[string]int{}, conflictQueries{}
	for position, event := range slices.Backward(events) {
		target := position
		if check := event.keyCheck; check != nil && check.index.Constraint == catalog.ConstraintExclusion && !check.isObsolete(environment.Catalog) {
			_, other, err := queries.findConflict(environment, *check)
			if err != nil {
				return nil, err
			} else if other != nil {
				target = max(position, lastPositions[check.encodeKey(other)])
			}
			key := check.encodeKey(check.values)
			lastPositions[key] = max(position, lastPositions[key])
		}
		slots[target] = append(slots[target], event)
	}
	return slices.Concat(slots...), nil
}

func runCheckEvents(environment *Environment, events []deferredEvent) error {
	var checks []deferredCheck
	var keyChecks []keyCheck
	for _, event := range events {
		if event.check != nil {
			checks = append(checks, *event.check)
		} else {
			keyChecks = append(keyChecks, *event.keyCheck)
		}
	}
	if err := verifyKeys(environment, keyChecks); err != nil {
		return err
	}
	return runDeferredChecks(environment, checks)
}

func runCallEvents(environment *Environment, events []deferredEvent) error {
	for _, event := range events {
		current := environment.Catalog.GetTable(event.call.Table.OID)
		if current == nil || current.GetTrigger(event.call.Trigger.OID) == nil {
			continue
		}
		if _, err := environment.Triggers.CallTrigger(environment, *event.call); err != nil {
			return err
		}
	}
	return nil
}

func (d *DeferredChecks) isEventDeferred(event deferredEvent) bool {
	switch {
	case event.check != nil:
		return d.isDeferred(event.check.reference.ForeignKey)
	case event.keyCheck != nil:
		return d.isKeyDeferred(*event.keyCheck)
	}
	return d.isCallDeferred(*event.call)
}

// getMode reports whether the deferrable constraint with the given OID is deferred now.
func (d *DeferredChecks) getMode(constraintOID catalog.OID, isInitiallyDeferred bool) bool {
	for _, oid := range [...]catalog.OID{constraintOID, allConstraints} {
		if isDeferred, isSet := d.modes[oid]; isSet {
			return isDeferred
		}
	}
	return isInitiallyDeferred
}

func (d *DeferredChecks) isDeferred(foreignKey *catalog.ForeignKey) bool {
	return foreignKey.Deferrable && d.getMode(foreignKey.OID, foreignKey.InitiallyDeferred)
}

func (d *DeferredChecks) isKeyDeferred(check keyCheck) bool {
	return check.index.Deferrable && d.getMode(check.index.ConstraintOID, check.index.InitiallyDeferred)
}

func (d *DeferredChecks) isCallDeferred(call TriggerCall) bool {
	return call.Trigger.Deferrable && d.getMode(call.Trigger.OID, call.Trigger.InitiallyDeferred)
}

func (d *DeferredChecks) add(environment *Environment, check deferredCheck) error {
	check.plannedBy = environment.Catalog
	d.events = append(d.events, deferredEvent{check: &check})
	return environment.Meter.Grow(queueEntrySize + len(check.rowKey) + types.GetRowMemorySize(check.values))
}

func runDeferredChecks(environment *Environment, checks []deferredCheck) error {
	queue := mutationQueue{environment: environment}
	defer queue.reset()
	replanned := map[*plan.Reference]*plan.Reference{}
	for _, check := range checks {
		err := check.replan(environment.Catalog, replanned)
		switch {
		case err != nil:
		case check.reference == nil:
		case check.isRemoval:
			if err = checkParentLockable(environment, check.reference); err == nil {
				err = queue.addRemovedKey(check.reference, catalog.ActionNoAction, removedKey{oldValues: check.values})
			}
		default:
			err = check.verify(environment)
		}
		if err != nil {
			return err
		}
	}
	return queue.finish()
}

// replan adapts the check to schema changes that followed it. It clears the reference if the check is obsolete.
func (c *deferredCheck) replan(current *catalog.Catalog, replanned map[*plan.Reference]*plan.Reference) (err error) {
	if c.plannedBy == current {
		return nil
	}
	previous := c.reference
	var isReplanned bool
	if c.reference, isReplanned = replanned[previous]; !isReplanned {
		c.reference, err = replanReference(current, previous)
		replanned[previous] = c.reference
	}
	if c.reference != nil && c.reference.Child.Primary.ID != previous.Child.Primary.ID {
		c.rowKey = nil
	}
	return err
}

// replanReference returns nil if the foreign key was dropped.
func replanReference(current *catalog.Catalog, previous *plan.Reference) (*plan.Reference, error) {
	child := current.GetTable(previous.Child.OID)
	if child == nil {
		return nil, nil
	}
	position := slices.IndexFunc(child.ForeignKeys, func(foreignKey *catalog.ForeignKey) bool { return foreignKey.OID == previous.ForeignKey.OID })
	if position < 0 {
		return nil, nil
	}
	reference, err := plan.NewReference(current, child, child.ForeignKeys[position])
	if err != nil {
		return nil, err
	}
	for i, position := range reference.ChildPositions {
		if child.Columns[position].Type.Family != previous.Child.Columns[previous.ChildPositions[i]].Type.Family ||
			reference.Parent.Columns[reference.ParentPositions[i]].Type.Family != previous.Parent.Columns[previous.ParentPositions[i]].Type.Family {
			return nil, sqlstate.Errorf(sqlstate.ObjectInUse, "cannot ALTER TABLE \"%s\" because it has pending trigger events", child.Name)
		}
	}
	return reference, nil
}

// SetConstraints executes SET CONSTRAINTS, and runs the pending checks that it makes immediate.
func SetConstraints(environment *Environment, statement *pg.ConstraintsSetStmt) error {
	d, modes := &environment.Deferred, map[catalog.OID]bool{}
	if len(statement.Constraints) == 0 {
		modes[allConstraints] = statement.Deferred
	} else {
		maps.Copy(modes, d.modes)
	}
	for _, node := range statement.Constraints {
		oids, err := resolveDeferrable(environment, node.GetRangeVar(), statement.Deferred)
		if err != nil {
			return err
		}
		for _, oid := range oids {
			modes[oid] = statement.Deferred
		}
	}
	var due []deferredEvent
	d.modes = modes
	d.events, due = splitBy(d.events, d.isEventDeferred)
	return runDeferredEvents(environment, due)
}

// splitBy returns new slices of the elements that satisfy matches, and of the others.
func splitBy[T any](elements []T, matches func(T) bool) (matching, others []T) {
	for _, element := range elements {
		if matches(element) {
			matching = append(matching, element)
		} else {
			others = append(others, element)
		}
	}
	return matching, others
}

// resolveDeferrable returns the OIDs of the deferrable constraints with a name, in the first schema that has any
// constraint of that name.
func resolveDeferrable(environment *Environment, name *pg.RangeVar, mustBeDeferrable bool) ([]catalog.OID, error) {
	for _, schema := range environment.Catalog.GetRelationSchemas(environment.SearchPath, name.Schemaname) {
		isDeferrable := map[catalog.OID]bool{}
		for definition := range catalog.IterateObjects[*catalog.Table](environment.Catalog) {
			if definition.SchemaOID != schema.OID {
				continue
			}
			if constraint := definition.FindConstraint(name.Relname); constraint.Exists() {
				isDeferrable[constraint.GetOID()], _ = constraint.GetDeferral()
			}
			if trigger := definition.FindTrigger(name.Relname); trigger != nil && trigger.IsConstraint {
				isDeferrable[trigger.OID] = trigger.Deferrable
			}
		}
		deferrable, immediate := splitBy(slices.Collect(maps.Keys(isDeferrable)), func(oid catalog.OID) bool { return isDeferrable[oid] })
		if len(immediate) > 0 && mustBeDeferrable {
			return nil, sqlstate.Errorf(sqlstate.WrongObjectType, "constraint \"%s\" is not deferrable", name.Relname)
		}
		if len(isDeferrable) > 0 {
			return deferrable, nil
		}
	}
	return nil, sqlstate.Errorf(sqlstate.UndefinedObject, "constraint \"%s\" does not exist", name.Relname)
}
