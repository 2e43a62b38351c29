package readcache

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/baltra/baltradb/internal/eventloop"
	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient/routing"
)

// A round is one freshness check. Reads join it until its first one, the owner, closes and sends it. So it is sent after each has begun.
// The owner closes it when the query node's next round starts or, if its reads do not wait for that, at the end of the event loop's batch.
// Outside the loop, it closes it once fewer than maxSentCount such rounds are in flight, which needs no timer.
const maxSentCount = 3

type roundKind uint8

const (
	immediateRound roundKind = iota
	heldRound
	// earlyRound is held too, and has a timeout.
	earlyRound
)

// queueKey identifies the reads that can share a round. A leader that confirms by itself may wait, so each range then has its own rounds.
type queueKey struct {
	leaderNodeID, voterNodeID, alternateNodeID kv.NodeID
	rangeID                                    kv.RangeID
	kind                                       roundKind
}

// checkTable has the rounds that reads can still join.
type checkTable struct {
	mutex      sync.Mutex
	openRounds map[queueKey]*round
	// sentCounts has the numbers of rounds in flight, and no zero.
	sentCounts map[queueKey]int
}

// round is guarded by the table's mutex while it is open, and then belongs to its owner until that wakes the others.
type round struct {
	key queueKey
	// quorum is the owner's.
	quorum routing.Quorum
	// isPaced is set while the owner waits for the reply to another round.
	isPaced bool
	// waiters starts with the owner.
	waiters []*waiter
	// copies has no duplicates, and is parallel to body.Checks.
	copies []*databaseCopy
	voters []kv.ConfirmingVoter
	body   message.CheckStreams
	// request is the encoding of body.
	request []byte
}

type waiter struct {
	event     eventloop.Event
	copyIndex int
	cache     *Cache
	isOwner   bool
	// version is the result of CheckFreshness.
	version kv.Version
}

var roundPool = sync.Pool{New: func() any { return new(round) }}

// CheckFreshness implements kvclient.DatabaseCache.
func (d *database) CheckFreshness(ctx context.Context, rounds eventloop.Rounds) kv.Version {
	kind := immediateRound
	if rounds != nil {
		kind = heldRound
	}
	own, owned := d.joinRound(kind)
	if own == nil {
		return 0
	} else if owned != nil {
		d.cache.runRound(ctx, owned, rounds)
	}
	return own.waitForResult(ctx)
}

func (w *waiter) waitForResult(ctx context.Context) kv.Version {
	if !w.isOwner && !w.event.Wait(ctx) {
		return 0 // The event may still be set, so w is not reused.
	}
	defer w.cache.waiterPool.Put(w)
	return w.version
}

// joinRound returns no waiter without a loaded copy, and the round only if the caller has become its owner.
func (d *database) joinRound(kind roundKind) (own *waiter, owned *round) {
	c, checked := d.cache, d.current.Load()
	if checked == nil || checked.getPosition().StreamID == 0 {
		return nil, nil
	}
	own, quorum := c.waiterPool.Get().(*waiter), c.config.Router.FindQuorum(d.source.GetPrefix())
	key := queueKey{leaderNodeID: quorum.LeaderNodeID, voterNodeID: quorum.Voter.NodeID, alternateNodeID: quorum.Voter.Alternate.NodeID, kind: kind}
	if key.voterNodeID == 0 {
		key.rangeID = quorum.RangeID
	}
	c.checks.mutex.Lock()
	defer c.checks.mutex.Unlock()
	open := c.checks.openRounds[key]
	if open == nil {
		owned = roundPool.Get().(*round)
		owned.key, owned.quorum, open, c.checks.openRounds[key] = key, quorum, owned, owned
	}
	own.cache, own.isOwner = c, owned != nil
	if own.copyIndex = slices.Index(open.copies, checked); own.copyIndex < 0 {
		own.copyIndex, open.copies = len(open.copies), append(open.copies, checked)
	}
	if key.voterNodeID != 0 && !slices.Contains(open.voters, quorum.Voter) {
		open.voters = append(open.voters, quorum.Voter)
	}
	open.waiters = append(open.waiters, own)
	return own, owned
}

// runRound closes r, sends it and wakes its reads. If the owner's ctx ends or the owner panics, the round fails, and its reads go to home.
func (c *Cache) runRound(ctx context.Context, r *round, rounds eventloop.Rounds) {
	var appliedUpdates []message.StreamUpdate
	defer func() { r.finish(appliedUpdates) }()
	c.checks.closeRound(ctx, r, rounds)
	defer c.checks.recordReply(r.key)
	updates := c.sendRound(ctx, r)
	for index, checked := range r.copies {
		checked.applyUpdate(r.body.Checks[index].Offset, &updates[index])
	}
	appliedUpdates = updates
}

func (t *checkTable) closeRound(ctx context.Context, r *round, rounds eventloop.Rounds) {
	switch {
	case rounds != nil:
		rounds.WaitForRound()
	case eventloop.IsAttached():
		eventloop.YieldToBatchEnd()
	default:
		t.waitForReply(ctx, r)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.openRounds, r.key)
	t.sentCounts[r.key]++
}

// waitForReply returns once a further round of r.key may be sent, or ctx is done.
func (t *checkTable) waitForReply(ctx context.Context, r *round) {
	t.mutex.Lock()
	isPaced, owner := t.sentCounts[r.key] >= invariants.VaryValue("maxSentCount", maxSentCount, 1), r.waiters[0]
	r.isPaced = isPaced
	t.mutex.Unlock()
	if isPaced && !owner.event.Wait(ctx) {
		// The event must be clear when its waiter is reused.
		t.mutex.Lock()
		r.wakeOwnerLocked()
		t.mutex.Unlock()
		owner.event.Wait(context.Background())
	}
}

func (t *checkTable) recordReply(key queueKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sentCounts[key]--; t.sentCounts[key] == 0 {
		delete(t.sentCounts, key)
	}
	if open := t.openRounds[key]; open != nil {
		open.wakeOwnerLocked()
	}
}

func (r *round) wakeOwnerLocked() {
	if r.isPaced {
		r.isPaced = false
		r.waiters[0].event.Set()
	}
}

// finish wakes the reads, and recycles r. updates is nil if the round has failed.
func (r *round) finish(updates []message.StreamUpdate) {
	for index, woken := range r.waiters {
		woken.version = 0
		if updates != nil {
			woken.version = updates[woken.copyIndex].Version
		}
		if index > 0 {
			woken.event.Set()
		}
	}
	clear(r.waiters)
	clear(r.copies)
	r.waiters, r.copies, r.voters, r.body.Checks, r.body.Voters = r.waiters[:0], r.copies[:0], r.voters[:0], r.body.Checks[:0], r.body.Voters[:0]
	roundPool.Put(r)
}

// sendRound returns an update for each of r.copies.
func (c *Cache) sendRound(ctx context.Context, r *round) []message.StreamUpdate {
	for _, checked := range r.copies {
		r.body.Checks = append(r.body.Checks, message.StreamCheck{StreamPosition: checked.getPosition(), Cost: checked.database.source.TakeCost()})
	}
	for _, joined := range r.waiters {
		r.body.Checks[joined.copyIndex].ReadCount++
	}
	for _, voter := range r.voters {
		r.body.Voters = voter.Append(r.body.Voters)
	}
	r.request = (&message.Request{Body: &r.body}).Append(r.request[:0])
	c.Statistics.CheckCount.Add(1)
	var response message.Response
	reply, err := c.config.Router.SendToQuorum(ctx, r.quorum, r.copies[0].database.source.GetPrefix(), r.body.Voters, r.request)
	if err != nil || response.Decode(reply) != nil || len(response.StreamUpdates) != len(r.copies) {
		response.StreamUpdates = slices.Repeat([]message.StreamUpdate{{Outcome: message.StreamUnavailable}}, len(r.copies))
	}
	for index, checked := range r.copies {
		// A cost that may have been charged is not reported again.
		if response.StreamUpdates[index].Outcome != message.StreamCurrent && (err == nil || errors.Is(err, kv.ErrNotDelivered)) {
			checked.database.source.ReturnCost(r.body.Checks[index].Cost)
		}
	}
	return response.StreamUpdates
}
