package querynode

import (
	"context"
	"time"
)

const drainPollInterval = 100 * time.Millisecond

// drainClients fails the health check, and returns when the clients have closed their SQL connections, after Config.DrainTimeout, or when
// ctx ends. Only a client can close a connection without a race with its next statement. See journal/query-node-drain.md.
func (n *node) drainClients(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, n.config.DrainTimeout)
	defer cancel()
	n.config.Logger.Info("draining", "connection_count", n.sqlServer.CountConnections(), "drain_timeout", n.config.DrainTimeout)
	n.health.leaveBalancer()
	for n.sqlServer.CountConnections() > 0 {
		select {
		case <-ctx.Done():
			n.config.Logger.Info("closing the connections that outlasted --drain-timeout", "connection_count", n.sqlServer.CountConnections())
			return
		case <-time.After(drainPollInterval):
		}
	}
}
