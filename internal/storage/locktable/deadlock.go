package locktable

import (
	"cmp"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/kv/message"
)

// edge is a wait of one owner for another.
type edge struct {
	waiter, holder *Owner
	// isHeld is set unless the waiter only queues behind the holder's request.
	isHeld bool
	// isFirm is set unless every granted lock in the way is a write lock that a read waits for, or a table lock that a
	// waiter without writes waits for. That waiter would otherwise lose its locks, and read the same rows.
	isFirm bool
	// isCertain is set unless every conflict with a granted lock is only predicted.
	isCertain bool
	// isLikely is set if isCertain is, or if one of those predictions has been confirmed.
	isLikely bool
	// isVisible is set if the holder's client has seen values that the waiter may change, or that a replay may renew.
	isVisible bool
	// mayChangeRowCount is set if an autocommit statement would change what a block has read. A replay must repeat the block's row counts.
	mayChangeRowCount bool
	// isRetained is set if lock.isRetained holds for a granted lock in the way, and the holder can still restart.
	isRetained bool
}

// canPass reports whether l may be granted beside held, once the owner of held has yielded to that of l.
func (l *lock) canPass(held *lock) bool {
	return l.Mode.IsRead() && (held.Mode == message.ModeWrite || held.Mode == message.ModeExcludeAll && !held.Span.IsPoint())
}

func (t *Table) listEdges(waiter *Owner) (edges []edge) {
	getEdge := func(holder *Owner) *edge {
		for index := len(edges) - 1; index >= 0; index-- {
			if edges[index].holder == holder {
				return &edges[index]
			}
		}
		edges = append(edges, edge{waiter: waiter, holder: holder})
		return &edges[len(edges)-1]
	}
	t.visitBlockers(waiter, func(requested, blocking *lock, reason conflict) {
		if found := getEdge(blocking.owner); blocking.isGranted {
			found.isRetained = found.isRetained || blocking.isRetained && blocking.owner.isRestartedStatement()
			found.isHeld, found.isCertain = true, found.isCertain || reason != predictedConflict
			found.isLikely = found.isLikely || found.isCertain || t.statistics.isConfirmed(requested) || t.statistics.isConfirmed(blocking)
			found.isFirm = found.isFirm || !requested.canPass(blocking) || blocking.Mode == message.ModeExcludeAll && !waiter.locker.IsOptional
			found.isVisible = found.isVisible || blocking.IsVisible && !blocking.Mode.IsWrite() || blocking.owner.locker.HasShownSequenceValue
			found.mayChangeRowCount = found.mayChangeRowCount ||
				waiter.locker.Class == 0 && waiter.locker.ReplayCount < maxPreferredRestartCount &&
					blocking.owner.locker.Class != 0 && blocking.Mode.IsRead() && requested.Mode.IsWrite()
		}
	})
	for _, reader := range waiter.yieldedTo {
		if waiter.awaitsReader(reader) {
			*getEdge(reader) = edge{waiter: waiter, holder: reader, isHeld: true, isFirm: true, isCertain: true, isLikely: true, isVisible: !reader.isRestartedStatement()}
		}
	}
	return edges
}

// findCycle returns a shortest cycle of waits through start, or nil.
func (t *Table) findCycle(start *Owner) (cycle []edge) {
	reachedBy := map[*Owner]edge{}
	for frontier := []*Owner{start}; len(frontier) > 0; frontier = frontier[1:] {
		for _, next := range t.listEdges(frontier[0]) {
			if next.holder == start {
				for cycle = []edge{next}; next.waiter != start; cycle = append(cycle, next) {
					next = reachedBy[next.waiter]
				}
				return cycle
			}
			if _, isReached := reachedBy[next.holder]; !isReached && next.holder.request != nil {
				reachedBy[next.holder], frontier = next, append(frontier, next.holder)
			}
		}
	}
	return nil
}

// findDeadlockedWaiter returns a member of any cycle, or nil. It lists the edges of each waiter at most once.
func (t *Table) findDeadlockedWaiter() *Owner {
	isOnPath := map[*Owner]bool{}
	var search func(*Owner) *Owner
	search = func(waiter *Owner) *Owner {
		if isMember, isVisited := isOnPath[waiter]; isMember {
			return waiter
		} else if isVisited || waiter.request == nil {
			return nil
		}
		isOnPath[waiter] = true
		for _, next := range t.listEdges(waiter) {
			if member := search(next.holder); member != nil {
				return member
			}
		}
		isOnPath[waiter] = false
		return nil
	}
	for _, waiter := range t.waiters {
		// A request queues only behind earlier ones, so each cycle has a granted lock.
		if !t.isAwaited(waiter) {
			continue
		} else if member := search(waiter); member != nil {
			return member
		}
	}
	return nil
}

// isAwaited reports whether a request that can be in a cycle may wait for a granted lock of owner.
func (t *Table) isAwaited(owner *Owner) bool {
	return slices.ContainsFunc(owner.locks, t.isLockAwaited) ||
		slices.ContainsFunc(t.waiters, func(waiter *Owner) bool { return slices.Contains(waiter.yieldedTo, owner) })
}

// isLockAwaited ignores the queue of the restart lock. Whatever waits behind that queue conflicts with held too.
func (t *Table) isLockAwaited(held *lock) (isAwaited bool) {
	t.visitOverlapping(held.Span, func(other *lock) bool {
		isAwaited = !other.isGranted && other.owner != held.owner && getConflict(held, other) != noConflict &&
			(!held.isRestartLock() || !other.owner.awaitsOnlyRestartLock())
		return !isAwaited
	})
	return isAwaited
}

// searchInterval bounds the life of a cycle that neither a new request nor a known other cause has closed.
const searchInterval = time.Second

// resolveAllDeadlocks breaks the cycles that no new request has closed. A confirmed prediction and settleChangedLocks add edges
// between waiters. A grant adds edges only to an owner that does not wait.
func (t *Table) resolveAllDeadlocks(now time.Duration) {
	if now < t.nextSearchAt && !t.statistics.hasNewConfirmation {
		return
	}
	for member := t.findDeadlockedWaiter(); member != nil; member = t.findDeadlockedWaiter() {
		t.resolveDeadlocks(member, now)
	}
	t.nextSearchAt, t.statistics.hasNewConfirmation = now+searchInterval, false
}

// resolveDeadlocks breaks every cycle through start.
func (t *Table) resolveDeadlocks(start *Owner, now time.Duration) {
	for starts := []*Owner{start}; len(starts) > 0; {
		var cycle []edge
		if starts[0].request != nil {
			cycle = t.findCycle(starts[0])
		}
		if cycle == nil {
			starts = starts[1:]
			continue
		}
		broken := slices.MinFunc(cycle, compareRemedies)
		switch {
		case !broken.isHeld:
			broken.waiter.request.bypassesQueue = true
		case broken.isRetained:
			t.restartWithRowLocks(broken.holder, now)
		case !broken.isLikely:
			t.demoteUpdateLocks(broken, demotesUnconfirmed)
		case !broken.isFirm:
			broken.holder.yieldedTo, starts = append(broken.holder.yieldedTo, broken.waiter), append(starts, broken.holder)
		case !broken.isCertain && (broken.isVisible || !broken.holder.locker.IsReplayable):
			t.demoteUpdateLocks(broken, demotesAll)
		case broken.holder.locker.IsOptional && !t.statistics.expectsWrite(broken.holder):
			t.decline(broken.holder)
		case broken.holder.canRetainLocks() && t.demoteBlockedReads(broken.holder):
			t.unsettled = append(t.unsettled, broken.holder)
		case broken.holder.canRetainLocks() && slices.ContainsFunc(broken.holder.request.locks, (*lock).isSingleRowLock):
			t.restartWithRowLocks(broken.holder, now)
		default:
			if broken.isVisible || !broken.holder.locker.IsReplayable {
				t.recordFailure(broken.holder, cycle)
			}
			t.finishRequest(broken.holder, Deadlock)
		}
		t.unsettled = append(t.unsettled, broken.waiter)
		t.settle(now)
	}
}

// demotion selects the reads of an owner that take message.ModeShared although a write is predicted.
type demotion uint8

const (
	demotesNone demotion = iota
	demotesUnconfirmed
	demotesAll
)

// takesUpdateMode reports whether a read of owner locks in message.ModeUpdate.
func (t *Table) takesUpdateMode(owner *Owner, read *message.Lock) bool {
	return owner.demotion != demotesAll && t.statistics.predictsWrite(read) &&
		(owner.demotion == demotesNone || t.statistics.getRead(read).PrecedesWrite.IsConfirmed)
}

// reviseUpdateLocks makes those of the owner's locks shared for which takesUpdateMode no longer holds.
func (t *Table) reviseUpdateLocks(owner *Owner, locks []*lock) {
	for _, revised := range locks {
		if revised.Mode == message.ModeUpdate && !t.takesUpdateMode(owner, &revised.Lock) {
			revised.Mode = message.ModeShared
			t.unsettleDependents(owner)
		}
	}
}

// demoteUpdateLocks withdraws predictions, which would otherwise fail a transaction that might not have conflicted.
func (t *Table) demoteUpdateLocks(broken edge, level demotion) {
	demote := func(owner *Owner, locks []*lock) {
		owner.demotion = max(owner.demotion, level)
		t.reviseUpdateLocks(owner, locks)
	}
	demote(broken.holder, broken.holder.locks)
	demote(broken.waiter, broken.waiter.request.locks)
}

// maxPreferredRestartCount is the number of restarts for which an autocommit statement is the preferred victim.
const maxPreferredRestartCount = 3

// compareRemedies orders edges by the harm of breaking them. The waiter passes the queue or retained locks; or an unconfirmed prediction is
// withdrawn; or the waiter reads past the holder's write locks, and the holder waits for it; or the holder is replayed, and
// then its client should see no difference.
func compareRemedies(left, right edge) int {
	return cmp.Or(cmp.Compare(left.getHarm(), right.getHarm()), cmp.Compare(left.holder.locker.ReplayCount, right.holder.locker.ReplayCount),
		cmp.Compare(right.holder.arrival, left.holder.arrival))
}

func (e edge) getHarm() int {
	switch isReplayable := e.holder.locker.IsReplayable; {
	case !e.isHeld, e.isRetained:
		return 0
	case !e.isLikely:
		return 1
	case !e.isFirm:
		return 2
	case e.holder.locker.IsCommitting && e.isCertain:
		return 8
	case isReplayable && !e.isVisible && !e.mayChangeRowCount:
		return 3
	case isReplayable && !e.isVisible:
		return 4
	case !e.isCertain:
		return 5
	case isReplayable:
		return 6
	default:
		return 7
	}
}
