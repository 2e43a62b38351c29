package sql

import (
	"golang.org/x/sys/unix"

	"github.com/baltra/baltradb/internal/ingress"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// connectionSize is the memory of a TLS connection with its session and the stack of a running statement, in bytes.
	connectionSize = 48 << 10
	// sessionlessDivisor is the node's limit on sessions, divided by ingress.Config.MaxSessionlessCount.
	sessionlessDivisor, minSessionlessCount = 4, 1024
	// The last 1/reservedConnectionDivisor of a node's sessions are for databases that have fewer than smallPoolSize.
	reservedConnectionDivisor, smallPoolSize = 10, 10
)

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

// checkNodeLimitLocked fails if the node has no room for another session of a database that has tenantSessionCount.
func (r *tenantRegistry) checkNodeLimitLocked(tenantSessionCount int) error {
	maxCount := r.options.MaxNodeConnectionCount
	reservedCount := maxCount / reservedConnectionDivisor
	if r.sessionCount < maxCount-reservedCount || r.sessionCount < maxCount && tenantSessionCount < smallPoolSize {
		return nil
	}
	return sqlstate.Errorf(sqlstate.TooManyConnections, "too many connections on this query node").
		WithDetail("It can have %d connections, of which %d are reserved for databases with fewer than %d.", maxCount, reservedCount, smallPoolSize)
}
