package kvclient

import (
	"github.com/baltra/baltradb/internal/eventloop"
	"github.com/baltra/baltradb/internal/kv"
)

// findRounds returns nil unless the transaction's next request waits for a round. The delay of a transaction that holds locks would
// add up along the queue of its waiters, and a block would pay it for each statement.
func (t *txn) findRounds() eventloop.Rounds {
	rounds := t.database.client.config.Rounds
	if rounds == nil || t.lease != nil || t.locks.options.IsUrgent || t.locks.isInteractive() || !rounds.HoldsCaller() {
		return nil
	}
	return rounds
}

// MayCheckEarly implements kv.EarlyChecker.
func (d *database) MayCheckEarly() bool {
	rounds := d.client.config.Rounds
	return rounds != nil && d.cache != nil && rounds.HoldsCaller() && d.cache.HasUsableCopy()
}

// StartEarlyCheck implements kv.EarlyChecker.
func (d *database) StartEarlyCheck() kv.PendingCheck {
	return d.cache.StartEarlyCheck(d.client.config.Rounds)
}
