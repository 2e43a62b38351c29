package kvclient

import (
	"cmp"
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
)

// conditionList is a list of conditions that is bounded in size. An element in message.ModeExists is a key that exists,
// and one in message.ModeWrite a key that is absent. An element with a span stands for several keys.
type conditionList struct {
	lockList
	// coveredPosition is the highest position of a condition that an earlier span may stand for.
	coveredPosition kv.Savepoint
}

func (l *conditionList) add(span keys.Span, condition message.Condition, position kv.Savepoint) {
	added := message.Lock{Span: span, Mode: message.ModeExists, LockOrigin: message.LockOrigin{Position: position}}
	if condition == message.ConditionAbsent {
		added.Mode = message.ModeWrite
	}
	l.lockList.add(added)
	if len(l.wide) > 0 {
		l.coveredPosition = max(l.coveredPosition, position)
	}
}

func (l *conditionList) rollBackTo(savepoint kv.Savepoint) {
	l.lockList.rollBackTo(savepoint)
	l.coveredPosition = min(l.coveredPosition, savepoint-1)
}

// listSince returns the elements that may stand for a condition at or after savepoint.
func (l *conditionList) listSince(savepoint kv.Savepoint) []message.Lock {
	if l.coveredPosition >= savepoint {
		return slices.DeleteFunc(slices.Clone(l.locks), func(element message.Lock) bool { return element.Position < savepoint && element.Span.IsPoint() })
	}
	start := len(l.locks)
	for start > 0 && l.locks[start-1].Position >= savepoint {
		start--
	}
	return l.locks[start:]
}

func getCondition(element *message.Lock) message.Condition {
	if element.Mode == message.ModeExists {
		return message.ConditionExists
	}
	return message.ConditionAbsent
}

// keepVerified precedes a rollback. The client may have learned that the conditions since savepoint held, so
// they become reads. Their locks, if any, keep protecting them.
func (c *conditionSet) keepVerified(savepoint kv.Savepoint) {
	t := c.txn
	for _, element := range c.verified.listSince(savepoint) {
		check := message.Check{Span: element.Span, Predicate: fields.ExistencePredicate}
		t.snapshot = cmp.Or(t.snapshot, c.verifiedAt)
		if t.locks.needsWriteLocks() {
			c.undone.add(element.Span, getCondition(&element), t.writes.usePosition())
		} else {
			// The condition held at some time after verifiedAt, which need not be the snapshot's.
			check.Predicate, check.Version, t.isProvisional = nil, c.verifiedAt, true
			if t.locks.isStreaming() {
				t.forgetTokens() // No lock protects this read yet.
			}
		}
		t.reads.add(check)
		t.reads.isWidened = t.reads.isWidened || !element.Span.IsPoint()
	}
}

// verifyAgain follows the recovery of lost locks, and returns StatusConflict if a verified condition no longer
// holds. A comparison with the snapshot would not do, because a condition is verified at the latest state. The conditions
// of a bulk load are left to CheckBulkConditions.
func (c *conditionSet) verifyAgain(ctx context.Context) error {
	t := c.txn
	var conditions []message.Mutation
	var spans []keys.Span
	if t.locks.needsWriteLocks() {
		for _, element := range c.verified.wide {
			c.bulk.add(element.Position, c.verifiedAt, 0)
		}
	}
	for _, element := range slices.Concat(c.verified.locks, c.undone.locks) {
		if element.Span.IsPoint() {
			conditions, spans = append(conditions, message.Mutation{Key: element.Span.Start, Condition: getCondition(&element)}), append(spans, element.Span)
		}
	}
	groups, err := t.database.groupSpans(ctx, spans)
	for index := 0; err == nil && index < len(groups); index++ {
		inRange := slices.DeleteFunc(slices.Clone(conditions), func(condition message.Mutation) bool { return !groups[index].bounds.Contains(condition.Key) })
		if len(inRange) > 0 {
			request := message.Request{Body: &message.CheckConditions{Conditions: inRange}, Snapshot: t.snapshot}
			err = t.call(ctx, groups[index].clusterKey, &request, new(message.Response))
		}
	}
	if hasStatus(err, message.StatusConditionFailed) {
		return message.StatusConflict
	}
	return err
}
