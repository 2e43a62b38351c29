package locktable

import (
	"cmp"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/kv/message"
)

// A block that waits for its second row keeps others from its first. If a newcomer gets that second row before it, and then needs the
// first, one of them fails. So such a block passes the newcomers in the queue. See journal/queues-and-lock-order.md.

// maxPassedAge is how long a waiting request can be passed, so that none starves.
const maxPassedAge = time.Second

// ticket is a request's fixed position in the order of all requests.
type ticket struct {
	time   time.Duration
	serial uint64
}

func (t ticket) isAfter(other ticket) bool {
	return cmp.Or(cmp.Compare(t.time, other.time), cmp.Compare(t.serial, other.serial)) > 0
}

// isRowClaim reports whether the lock keeps other blocks from updating a single row.
func (l *lock) isRowClaim() bool {
	return l.Span.IsPoint() && (l.Mode == message.ModeUpdate || l.Mode == message.ModeRow)
}

func (o *Owner) holdsRowClaim() bool {
	return slices.ContainsFunc(o.locks[:min(len(o.locks), maxComparedLockCount)], (*lock).isRowClaim)
}

// issueTicket orders a request for locks, and reports whether it passes another. It passes only requests for the rows that they both
// claim, and so no table lock and no commit.
func (t *Table) issueTicket(owner *Owner, locks []*lock, now time.Duration) (issued ticket, hasPassed bool) {
	// Callers read the clock before they exclude each other.
	now = max(now, t.lastTicketTime)
	t.lastTicketTime = now
	issued = ticket{time: now, serial: t.IssueSerial()}
	if len(t.waiters) == 0 || owner.locker.Class == 0 || len(locks) > maxComparedLockCount || !slices.ContainsFunc(locks, (*lock).isRowClaim) || !owner.holdsRowClaim() {
		return issued, false
	}
	earliestTime, lastPassableTime := now-maxPassedAge, now-maxPassedAge
	for _, requested := range locks {
		t.visitOverlapping(requested.Span, func(other *lock) bool {
			switch waiter := other.owner; {
			case other.isGranted || waiter == owner || getConflict(requested, other) == noConflict:
			case requested.isRowClaim() && other.isRowClaim() && waiter.locker.Class != 0 && !waiter.holdsRowClaim():
				lastPassableTime = max(lastPassableTime, waiter.request.ticket.time)
			default:
				earliestTime = max(earliestTime, waiter.request.ticket.time)
			}
			return true
		})
	}
	if lastPassableTime <= earliestTime {
		return issued, false
	}
	issued.time = earliestTime
	return issued, true
}
