package readcache

import (
	"context"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/eventloop"
	"github.com/baltra/baltradb/internal/kv"
)

// earlyCheckTimeout bounds a wait that neither a cancel request nor statement_timeout can end. The statement then checks by itself.
const earlyCheckTimeout = 100 * time.Millisecond

// HasUsableCopy implements kvclient.DatabaseCache.
func (d *database) HasUsableCopy() bool {
	current := d.current.Load()
	if current == nil {
		return false
	}
	current.mutex.Lock()
	defer current.mutex.Unlock()
	return current.states[0].tree != nil && !current.isCatchingUp && !current.isBypassedLocked()
}

// StartEarlyCheck implements kvclient.DatabaseCache.
func (d *database) StartEarlyCheck(rounds eventloop.Rounds) kv.PendingCheck {
	own, owned := d.joinRound(earlyRound)
	if own == nil {
		return nil
	} else if owned != nil {
		ctx, cancel := clock.WithTimeout(context.Background(), d.cache.config.Runtime, earlyCheckTimeout)
		defer cancel()
		d.cache.runRound(ctx, owned, rounds)
	}
	return own
}

// GetEvent implements kv.PendingCheck.
func (w *waiter) GetEvent() *eventloop.Event {
	if w.isOwner {
		return nil
	}
	return &w.event
}

// WaitForVersion implements kv.PendingCheck.
func (w *waiter) WaitForVersion() kv.Version { return w.waitForResult(context.Background()) }
