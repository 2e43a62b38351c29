package exec

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// removal is a set of keys that a parent table no longer has, with the action to take on their children.
type removal struct {
	reference *plan.Reference
	action    catalog.ReferentialAction
	isDelete  bool
	keys      []removedKey
}

// removedKey holds a parent's values of the referenced columns. newValues is nil if the row was deleted.
type removedKey struct {
	oldValues, newValues []types.Datum
	// sequenceNumber orders the keys of all removals by parent row, and then by foreign key.
	sequenceNumber int
	// causeNumber is the sequenceNumber of the key whose action has removed this one, or 0.
	causeNumber int
}

// queueRemovals queues the referenced keys that oldRow has and newRow, which is nil for a deletion, has not.
func (w *tableWriter) queueRemovals(oldRow, newRow []types.Datum) error {
	for _, reference := range w.target.Inbound {
		if newRow != nil && hasIdenticalValues(oldRow, newRow, reference.ParentPositions) {
			continue
		}
		key, action := removedKey{oldValues: appendValuesAt(nil, oldRow, reference.ParentPositions)}, reference.ForeignKey.OnDelete
		if slices.ContainsFunc(key.oldValues, types.Datum.IsNull) {
			continue
		}
		if newRow != nil {
			key.newValues, action = appendValuesAt(nil, newRow, reference.ParentPositions), reference.ForeignKey.OnUpdate
		}
		var err error
		if action == catalog.ActionNoAction && w.environment.Deferred.isDeferred(reference.ForeignKey) {
			err = w.environment.Deferred.add(w.environment, deferredCheck{parentCheck: parentCheck{reference: reference, values: key.oldValues}, isRemoval: true})
		} else {
			err = w.queue.addRemovedKey(reference, action, key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (q *mutationQueue) addRemovedKey(reference *plan.Reference, action catalog.ReferentialAction, key removedKey) error {
	isDelete := key.newValues == nil
	position := slices.IndexFunc(q.removals, func(removed *removal) bool {
		return removed.reference.ForeignKey == reference.ForeignKey && removed.action == action && removed.isDelete == isDelete
	})
	if position < 0 {
		position = len(q.removals)
		q.removals = append(q.removals, &removal{reference: reference, action: action, isDelete: isDelete})
	}
	q.removedKeyCount++
	key.sequenceNumber, key.causeNumber = q.removedKeyCount, q.causeNumber
	q.removals[position].keys = append(q.removals[position].keys, key)
	return q.chargeEntry(key.oldValues, key.newValues)
}

// orderByCause renumbers the keys of one level in PostgreSQL's order, which handles one key of the previous level after the other. They
// were queued by foreign key. The level keeps its set of numbers.
func orderByCause(removals []*removal) {
	var ordered []*removedKey
	var numbers []int
	for _, removed := range removals {
		for i := range removed.keys {
			ordered, numbers = append(ordered, &removed.keys[i]), append(numbers, removed.keys[i].sequenceNumber)
		}
	}
	slices.Sort(numbers)
	slices.SortFunc(ordered, func(a, b *removedKey) int {
		return cmp.Or(a.causeNumber-b.causeNumber, a.sequenceNumber-b.sequenceNumber)
	})
	for i, key := range ordered {
		key.sequenceNumber = numbers[i]
	}
	for _, removed := range removals {
		slices.SortFunc(removed.keys, func(a, b removedKey) int { return a.sequenceNumber - b.sequenceNumber })
	}
	slices.SortFunc(removals, func(a, b *removal) int { return a.keys[0].sequenceNumber - b.keys[0].sequenceNumber })
}

// enforceRemovals handles one level of a cascade. It reads the children of all removals together, then takes the
// actions and runs checks in order, as PostgreSQL does.
func (q *mutationQueue) enforceRemovals(removals []*removal, checks []queuedParentCheck) error {
	if q.causeNumber != 0 {
		orderByCause(removals)
	}
	searches := make([]*childSearch, len(removals))
	for i, removed := range removals {
		searches[i] = newChildSearch(removed)
	}
	if err := q.findChildren(searches...); err != nil {
		return err
	}
	var err error
	if dependsOnParentOrder(searches) || len(searches) > 1 && slices.ContainsFunc(searches, (*childSearch).firesTriggers) ||
		slices.ContainsFunc(searches, (*childSearch).firesBeforeRowTriggers) || q.changesRequiredKeys(searches, checks) {
		searches, err = q.splitByKey(searches)
	} else if len(checks) > 0 {
		checks, err = q.resolveChecksOfChildren(searches, checks)
	}
	if err != nil {
		return err
	}
	writeCounts := q.environment.writeCounts
	for _, search := range searches {
		precedingCount := sort.Search(len(checks), func(i int) bool { return checks[i].removedKeyCount >= search.keys[0].sequenceNumber })
		if err := q.runParentChecks(checks[:precedingCount]); err != nil {
			return err
		}
		checks = checks[precedingCount:]
		// An earlier action may have changed, moved or deleted some of the children. Its trigger may have added one, whose own
		// check passes if another parent has taken over the key.
		childOID := search.reference.Child.OID
		mayHaveNewChild := !search.isDelete && *q.environment.writeCounts.find(childOID) != *writeCounts.find(childOID)
		isOutdated := func(child childRow) bool { return q.environment.Txn.IsWrittenSince(child.key, search.readAt) }
		if mayHaveNewChild || slices.ContainsFunc(search.children, isOutdated) {
			if err := q.findChildren(search); err != nil {
				return err
			}
		}
		enforce := q.rejectChildren
		if plan.IsModifyingAction(search.action) {
			enforce = q.modifyChildren
			// The action counts as a write only for the cascades that enclose this one.
			*q.environment.writeCounts.find(childOID)++
			*writeCounts.find(childOID)++
		}
		if err := enforce(search); err != nil {
			return err
		}
	}
	return q.runParentChecks(checks)
}

// changesRequiredKeys reports whether an action of searches can add or remove a key that one of checks requires. Only a check
// between two removed keys counts, because any other precedes or follows all grouped actions.
func (q *mutationQueue) changesRequiredKeys(searches []*childSearch, checks []queuedParentCheck) bool {
	firstNumber, lastNumber := math.MaxInt, 0
	for _, search := range searches {
		firstNumber, lastNumber = min(firstNumber, search.keys[0].sequenceNumber), max(lastNumber, search.keys[len(search.keys)-1].sequenceNumber)
	}
	return slices.ContainsFunc(searches, func(search *childSearch) bool {
		if len(checks) == 0 || len(search.children) == 0 || !plan.IsModifyingAction(search.action) {
			return false
		}
		isAssigned := func(position int) bool { return slices.Contains(search.reference.ChildPositions, position) }
		requiredKeys := map[string]bool{}
		for _, check := range checks {
			reference := check.reference
			switch {
			case check.removedKeyCount < firstNumber || check.removedKeyCount >= lastNumber || reference.Parent.OID != search.reference.Child.OID:
			case search.getChildEvent() != catalog.TriggerOnDelete:
				if slices.ContainsFunc(reference.ParentPositions, isAssigned) {
					return true
				}
			case reference.ParentPath.Index != reference.Parent.Primary:
				return true
			default:
				key, err := appendRequiredKey(q.environment, nil, reference, check.values)
				if err != nil {
					return true // verify reports err at the check's position.
				}
				requiredKeys[string(key)] = true
			}
		}
		return slices.ContainsFunc(search.children, func(child childRow) bool { return requiredKeys[string(child.key)] })
	})
}

// resolveChecksOfChildren takes the checks of the rows that searches will write, and returns the others. A check runs at once if it
// precedes the first such write in PostgreSQL's order, and is otherwise postponed like that of any rewritten row.
func (q *mutationQueue) resolveChecksOfChildren(searches []*childSearch, checks []queuedParentCheck) (others []queuedParentCheck, err error) {
	firstNumbers := map[string]int{}
	for _, search := range searches {
		if !plan.IsModifyingAction(search.action) {
			continue
		}
		for _, child := range search.children {
			number := search.keys[child.keyOrdinal].sequenceNumber
			firstNumbers[string(child.key)] = min(number, cmp.Or(firstNumbers[string(child.key)], number))
		}
	}
	for i := 0; i < len(checks) && err == nil; i++ {
		switch number, isWritten := firstNumbers[string(checks[i].rowKey)]; {
		case !isWritten:
			others = append(others, checks[i])
		case number <= checks[i].removedKeyCount:
			q.postponedChecks = append(q.postponedChecks, &checks[i].parentCheck)
		default:
			err = q.runParentChecks(checks[i : i+1])
		}
	}
	return others, err
}

// firesTriggers reports whether the action writes a table with triggers, which see the order of the actions.
func (s *childSearch) firesTriggers() bool {
	return plan.IsModifyingAction(s.action) && len(s.reference.WritableChild.Triggers) > 0
}

// firesBeforeRowTriggers reports whether a trigger can change the children of one key during the action for another.
func (s *childSearch) firesBeforeRowTriggers() bool {
	return s.firesTriggers() &&
		slices.ContainsFunc(s.reference.WritableChild.Triggers, func(trigger *plan.Trigger) bool { return trigger.Type.Has(beforeRow | s.getChildEvent()) })
}

func (r *removal) getChildEvent() catalog.TriggerType {
	if r.isDelete && r.action == catalog.ActionCascade {
		return catalog.TriggerOnDelete
	}
	return catalog.TriggerOnUpdate
}

// dependsOnParentOrder reports whether running one search after the other would apply different actions to one child in
// another order than PostgreSQL, which handles one parent row after the other.
func dependsOnParentOrder(searches []*childSearch) bool {
	if !slices.ContainsFunc(searches, func(search *childSearch) bool { return search.action != searches[0].action }) {
		return false
	}
	lastNumbers := map[string]int{}
	for _, search := range searches {
		for _, child := range search.children {
			number := search.keys[child.keyOrdinal].sequenceNumber
			if number < lastNumbers[string(child.key)] {
				return true
			}
			lastNumbers[string(child.key)] = number
		}
	}
	return false
}

// splitByKey returns one search for each key of searches, with the children that were found for it, in the order of the keys.
func (q *mutationQueue) splitByKey(searches []*childSearch) ([]*childSearch, error) {
	var split []*childSearch
	for _, search := range searches {
		start := len(split)
		for i := range search.keys {
			if err := cmp.Or(q.environment.Meter.Step(1), q.charge(2*queueEntrySize)); err != nil {
				return nil, err
			}
			single := newChildSearch(&removal{search.reference, search.action, search.isDelete, search.keys[i : i+1]})
			single.readAt, split = search.readAt, append(split, single)
		}
		for _, child := range search.children {
			single := split[start+child.keyOrdinal]
			single.children = append(single.children, childRow{key: child.key, value: child.value})
		}
	}
	slices.SortFunc(split, func(a, b *childSearch) int { return a.keys[0].sequenceNumber - b.keys[0].sequenceNumber })
	return split, nil
}

// rejectChildren enforces RESTRICT, and NO ACTION, which accepts another parent row that now has the key.
func (q *mutationQueue) rejectChildren(search *childSearch) error {
	reference := search.reference
	slices.SortStableFunc(search.children, func(a, b childRow) int { return a.keyOrdinal - b.keyOrdinal })
	for _, child := range slices.CompactFunc(search.children, func(a, b childRow) bool { return a.keyOrdinal == b.keyOrdinal }) {
		values := search.keys[child.keyOrdinal].oldValues
		if search.action == catalog.ActionNoAction {
			_, isReplaced, err := readKey(q.environment, kv.Read{Start: makePathKey(reference.ParentPath, values)}, kv.LockNone)
			if err != nil {
				return err
			}
			if isReplaced {
				continue
			}
		}
		return newChildReporter(q.environment, reference).NewStillReferencedViolation(reference.ForeignKey, reference.Parent, values)
	}
	return nil
}

// modifyChildren applies CASCADE, SET NULL or SET DEFAULT.
func (q *mutationQueue) modifyChildren(search *childSearch) error {
	reference := search.reference
	writer, err := q.getWriter(q.environment, reference.WritableChild)
	if err != nil {
		return err
	}
	// The statement's own rows are written; from here on, actions can follow each other on one row.
	writer.isIsolated = false
	if q.environment.Access.RoleOID != reference.Child.GetOwner() {
		defer q.environment.SwitchToOwner(reference.Child)()
	}
	defer func(previous bool) { q.environment.Access.IgnoresForce = previous }(q.environment.Access.IgnoresForce)
	q.environment.Access.IgnoresForce = true
	if triggers := q.environment.Triggers; writer.target.RunsUserCode(catalog.TriggerOnUpdate) || writer.target.RunsUserCode(catalog.TriggerOnDelete) {
		// An action is a statement of its own, whose STABLE functions see the change of the parent.
		defer triggers.SwapStableSavepoint(triggers.SwapStableSavepoint(q.environment.Txn.Savepoint()))
	}
	if triggers := q.environment.Triggers; triggers != nil {
		// PostgreSQL runs an action in a trigger, by which pg_trigger_depth() tells it from a direct write.
		triggers.AddTriggerDepth(1)
		defer triggers.AddTriggerDepth(-1)
	}
	event, positions := search.getChildEvent(), reference.ChildPositions
	if search.isDelete {
		positions = reference.DeletePositions
	}
	if err := writer.startEvent(event, positions); err != nil {
		return err
	}
	width := len(reference.Child.Columns)
	oldRow, newRow := make([]types.Datum, width), make([]types.Datum, width)
	remaining := search.children
	visitRemaining := func(visit func(key, value []byte) bool) {
		for _, child := range remaining {
			if !visit(child.key, child.value) {
				return
			}
		}
	}
	for _, child := range search.children {
		remaining, q.causeNumber = remaining[1:], search.keys[child.keyOrdinal].sequenceNumber
		if err := writer.target.Decoder.Decode(child.value, oldRow); err != nil {
			return err
		}
		old := storedRow{child.key, oldRow, search.readAt, visitRemaining}
		if event == catalog.TriggerOnDelete {
			_, err = writer.deleteRow(old)
		} else {
			err = q.updateChild(writer, search, search.keys[child.keyOrdinal], old, newRow, positions)
		}
		if err != nil {
			return err
		}
	}
	return writer.endEvent(event, positions)
}

func (q *mutationQueue) updateChild(writer *tableWriter, search *childSearch, key removedKey, old storedRow, row []types.Datum, positions []int) (err error) {
	reference := search.reference
	copy(row, old.values)
	for i, position := range positions {
		switch search.action {
		case catalog.ActionCascade:
			row[position], err = applyCast(q.environment, reference.ToChild[i], key.newValues[i])
		case catalog.ActionSetDefault:
			err = writer.fillDefaults(row, position)
		default:
			row[position] = types.Null
		}
		if err != nil {
			return err
		}
	}
	isUpdated, err := writer.updateRow(old, row, positions, nil)
	if err != nil {
		return err
	}
	// The default may be the removed key itself, and a trigger can keep that key or skip the row.
	if !isUpdated && search.action == catalog.ActionSetDefault || hasIdenticalValues(old.values, row, positions) {
		return q.addRemovedKey(reference, catalog.ActionNoAction, key)
	}
	return nil
}
