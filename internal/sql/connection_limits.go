package sql

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/baltra/baltradb/internal/ingress"
	"github.com/baltra/baltradb/internal/sql/activity"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// connectionSize is the memory of a TLS connection with its session and the stack of a running statement, in bytes.
	connectionSize = 48 << 10
	// sessionlessDivisor is the node's limit on sessions, divided by ingress.Config.MaxSessionlessCount.
	sessionlessDivisor, minSessionlessCount = 4, 1024
	// The last 1/reservedConnectionDivisor of a node's sessions are for databases that have fewer than smallPoolSize.
	reservedConnectionDivisor, smallPoolSize = 10, 10
	// evictionSampleSize bounds the work of a login on a full node.
	evictionSampleSize = 256
	// minIdleTime exceeds the time after which node-postgres closes a connection itself. It throws if the server does that.
	minIdleTime = 15 * time.Second
	// longIdleTime bounds the rate at which databases that reconnect at once can evict each other's last sessions.
	longIdleTime = time.Minute
)

var errEvicted = &sqlstate.Error{
	Severity: SeverityFatal, Code: sqlstate.IdleSessionTimeout, Message: "terminating idle connection because the query node has too many connections",
}

// getMaxNodeConnectionCount also leaves file descriptors for the connections without a session, and for the node's own use.
func getMaxNodeConnectionCount(queryMemoryLimit int64) int {
	count := uint64(queryMemoryLimit / 2 / connectionSize)
	var descriptors unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors) == nil {
		count = min(count, descriptors.Cur/8*5)
	}
	return int(count)
}

func getMaxSessionlessCount(maxNodeConnectionCount int) int {
	return max(minSessionlessCount, maxNodeConnectionCount/sessionlessDivisor)
}

// GetIngress returns the admission of connections, which all transports share.
func (e *Engine) GetIngress() *ingress.Controller { return e.ingress }

func (r *tenantRegistry) getSpareSessionCount() int {
	return max(0, r.options.MaxNodeConnectionCount-int(r.sessionCount.Load()))
}

// checkNodeLimitLocked fails if the node has no room, and can make none, for another session of a database that has
// tenantSessionCount. An evicted session counts until it has closed, so the node can exceed its limit for that long.
func (r *tenantRegistry) checkNodeLimitLocked(tenantSessionCount int) error {
	maxCount, spareCount := r.options.MaxNodeConnectionCount, r.getSpareSessionCount()
	reservedCount := maxCount / reservedConnectionDivisor
	if spareCount > reservedCount || tenantSessionCount < smallPoolSize && (spareCount > 0 || r.evictSession(tenantSessionCount)) {
		return nil
	}
	return sqlstate.Errorf(sqlstate.TooManyConnections, "too many connections on this query node").
		WithDetail("It can have %d connections, of which %d are reserved for databases with fewer than %d.", maxCount, reservedCount, smallPoolSize)
}

// evictionCandidate is an idle session, and sessionCount that of its database.
type evictionCandidate struct {
	session      *Session
	sessionCount int
	idleTime     time.Duration
}

// compareCandidates orders the better victim first: one that has been idle for minIdleTime, then one of a larger pool, then one
// that has been idle longer.
func compareCandidates(left, right evictionCandidate) int {
	return cmp.Or(cmp.Compare(min(right.idleTime/minIdleTime, 1), min(left.idleTime/minIdleTime, 1)),
		cmp.Compare(right.sessionCount, left.sessionCount), cmp.Compare(right.idleTime, left.idleTime))
}

// evictIdleSession ends one of evictionSampleSize sessions for a database that has sessionCount, and reports whether it has found one.
func (r *sessionRegistry) evictIdleSession(sessionCount int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var candidates []evictionCandidate
	remainingCount, now := evictionSampleSize, time.Now()
	for _, s := range r.sessions { // The iteration starts at a random entry.
		if remainingCount--; remainingCount < 0 {
			break
		} else if s == nil || s.options.IsSingleRequest || s.options.Abort == nil || s.GetFatalCause() != nil {
			continue
		}
		s.runIfIdle(now, func(idleTime time.Duration) {
			if canEvictSession(sessionCount, len(s.tenant.sessions), idleTime) {
				candidates = append(candidates, evictionCandidate{s, len(s.tenant.sessions), idleTime})
			}
		})
	}
	slices.SortFunc(candidates, compareCandidates)
	isEvicted := false
	for index := 0; index < len(candidates) && !isEvicted; index++ {
		victim := candidates[index]
		victim.session.runIfIdle(now, func(idleTime time.Duration) {
			if isEvicted = canEvictSession(sessionCount, victim.sessionCount, idleTime); isEvicted {
				victim.session.Interrupt(errEvicted)
			}
		})
	}
	return isEvicted
}

// canEvictSession reports whether a database that has sessionCount may replace an idle session of one that has victimSessionCount.
func canEvictSession(sessionCount, victimSessionCount int, idleTime time.Duration) bool {
	if sessionCount == 0 {
		return victimSessionCount > 1 || idleTime >= longIdleTime
	}
	return victimSessionCount > sessionCount+1 && idleTime >= minIdleTime
}

// runIfIdle calls action unless the session runs a statement, is in a transaction or holds an advisory lock. No statement starts
// until action returns. It is safe for concurrent use.
func (s *Session) runIfIdle(now time.Time, action func(idleTime time.Duration)) {
	a := &s.activity
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.session.State == activity.Idle && len(s.runner.AdvisoryLocks.List()) == 0 {
		action(max(0, now.Sub(a.session.StateChangeTime)))
	}
}
