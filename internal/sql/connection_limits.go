package sql

import (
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

// evictIdleSession ends a session for a database that has sessionCount, and reports whether it has found one. Among
// evictionSampleSize sessions, it takes the one that has been idle longest, if canEvictSession allows that.
func (r *sessionRegistry) evictIdleSession(sessionCount int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var victim *Session
	maxIdleTime, remainingCount, now := time.Duration(-1), evictionSampleSize, time.Now()
	for _, s := range r.sessions { // The iteration starts at a random entry.
		if remainingCount--; remainingCount < 0 {
			break
		} else if s == nil || s.options.IsSingleRequest || s.options.Abort == nil || s.GetFatalCause() != nil {
			continue
		}
		idleTime, isIdle := s.getIdleTime(now)
		if isIdle && idleTime > maxIdleTime && canEvictSession(sessionCount, len(s.tenant.sessions), idleTime) {
			victim, maxIdleTime = s, idleTime
		}
	}
	if victim != nil {
		victim.Interrupt(errEvicted)
	}
	return victim != nil
}

// canEvictSession reports whether a database that has sessionCount may replace an idle session of one that has victimSessionCount.
func canEvictSession(sessionCount, victimSessionCount int, idleTime time.Duration) bool {
	if sessionCount == 0 {
		return victimSessionCount > 1 || idleTime >= longIdleTime
	}
	return victimSessionCount > sessionCount+1 && idleTime >= minIdleTime
}

// getIdleTime returns false if the session is in a transaction or holds an advisory lock. It is safe for concurrent use.
func (s *Session) getIdleTime(now time.Time) (idleTime time.Duration, isIdle bool) {
	a := &s.activity
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return max(0, now.Sub(a.session.StateChangeTime)), a.session.State == activity.Idle && len(s.runner.AdvisoryLocks.List()) == 0
}
