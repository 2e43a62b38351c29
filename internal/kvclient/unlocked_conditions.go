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

// The commit verifies every condition again, but an error or a rollback skips it. So a condition without a lock must
// also hold at the snapshot of each later read, which would otherwise show a child without its parent, or a duplicate key.

// unlockedCondition is a condition on key that holds at version.
type unlockedCondition struct {
	key      []byte
	version  kv.Version
	position kv.Savepoint
}

var advisorySpan = keys.MakeIndexSpan(keys.AdvisoryLockIndexID)

// recordUnlocked follows the verification of conditions.
func (c *conditionSet) recordUnlocked(conditions []pendingCondition) {
	if c.txn.locks.needsWriteLocks() {
		return
	} else if len(c.verified.wide) > 0 {
		c.bulk.add(conditions[0].position, c.heldAt, c.txn.snapshot)
		return
	}
	c.oldestVersion = min(cmp.Or(c.oldestVersion, c.heldAt), c.heldAt)
	for _, condition := range conditions {
		// No read shows the record of an advisory lock, and its renewal would count as a change.
		if !advisorySpan.Contains(condition.mutation.Key) {
			c.unlocked = append(c.unlocked, unlockedCondition{condition.mutation.Key, c.heldAt, condition.position})
		}
	}
}

func (c *conditionSet) discardUnlocked(savepoint kv.Savepoint) {
	c.unlocked = slices.DeleteFunc(c.unlocked, func(condition unlockedCondition) bool { return condition.position >= savepoint })
	if c.bulk.position >= savepoint {
		c.bulk = bulkConditions{}
	}
	c.isViolated = c.isViolated && (len(c.unlocked) > 0 || c.bulk.position != 0)
}

// validateUnlocked follows a read, and returns StatusConflict if a condition does not hold at its snapshot.
func (c *conditionSet) validateUnlocked(ctx context.Context) error {
	t := c.txn
	if len(c.unlocked) == 0 || t.snapshot <= c.oldestVersion || t.locks.needsWriteLocks() {
		return nil
	}
	var checks []message.Check
	for _, condition := range c.unlocked {
		if condition.version < t.snapshot {
			checks = append(checks, message.Check{Span: keys.Span{Start: condition.key}, Predicate: fields.ExistencePredicate, Version: condition.version})
		}
	}
	groups, err := t.database.groupChecks(ctx, checks)
	for index := 0; err == nil && index < len(groups); index++ {
		if group := &groups[index]; len(group.checks) > 0 {
			request := message.Request{Body: &message.Refresh{Checks: group.checks, Version: t.snapshot}, Snapshot: t.snapshot}
			err = t.call(ctx, group.clusterKey, &request, new(message.Response))
		}
	}
	if hasStatus(err, message.StatusTooOld) {
		err = c.verifyAgain(ctx)
	}
	c.isViolated = hasStatus(err, message.StatusConflict)
	if err != nil {
		return err
	}
	for index := range c.unlocked {
		c.unlocked[index].version = max(c.unlocked[index].version, t.snapshot)
	}
	c.oldestVersion = t.snapshot
	return nil
}
