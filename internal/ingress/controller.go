// Package ingress admits the clients' connections to a query node. It gives TLS key exchanges and logins a bounded share of the
// processors, serves the clients with the fewest connections first, and bounds the connections that have no session. It charges no
// budget, because its clients have not proven a password. See journal/connection-admission.md.
package ingress

import (
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	queueTimeout = 10 * time.Second
	// acceptsPerProcessor connections are accepted between two yields, or one while statements have a backlog.
	acceptsPerProcessor = 2
	// ipv6PrefixLength is the part of an IPv6 address that its owner cannot vary.
	ipv6PrefixLength = 64
	// An evicted connection is closed after refusalTimeout, if its owner has not done that after reporting the refusal.
	refusalTimeout = time.Second
)

var (
	errAbandoned = errors.New("the client has closed the connection")
	errQueueFull = sqlstate.Errorf(sqlstate.TooManyConnections, "query node has too many connection attempts").
			WithHint("Reuse connections through a pool.")
)

// Config configures a Controller.
type Config struct {
	Processors Processors
	// MaxSessionlessCount bounds the connections that have not authenticated, and separately the idle HTTP connections.
	// Each further one closes an old one with common attributes, so that silent clients cannot lock others out.
	MaxSessionlessCount int
	// GetSpareSessionCount, if set, returns how many more sessions the node can have. That many further connections may wait in
	// QueueKeyExchange, where they take little memory. It must not block.
	GetSpareSessionCount func() int
	// TrustedProxies has the peers whose Ticket.SetOrigin counts. If it is empty, that of every peer does.
	TrustedProxies []netip.Prefix
	// TLSConfig, if set, has a GetCertificate that returns the node's certificate.
	TLSConfig *tls.Config
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Controller is safe for concurrent use.
type Controller struct {
	config       Config
	queue        *stepQueue
	droppedCount prometheus.Counter

	mutex sync.Mutex
	// queued holds the connections that wait in QueueKeyExchange, and unauthenticated the others that have not authenticated.
	queued, unauthenticated, idle ticketSet
	connectionCounts              connectionCounts
}

// NewController returns a Controller without connections.
func NewController(config Config) *Controller {
	queue, factory := newStepQueue(config), promauto.With(config.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "baltradb_connections_waiting", Help: "Connections that wait for a key exchange or a login."},
		func() float64 { return float64(queue.getLength()) })
	if config.GetSpareSessionCount == nil {
		config.GetSpareSessionCount = func() int { return 0 }
	}
	return &Controller{config: config, queue: queue, connectionCounts: connectionCounts{}, droppedCount: factory.NewCounter(prometheus.CounterOpts{
		Name: "baltradb_connections_dropped_total", Help: "Connections that ended while they waited for a key exchange or a login.",
	})}
}

// findFullSetLocked returns the set that must lose a member before destination gains one, or nil.
func (c *Controller) findFullSetLocked(destination *ticketSet) *ticketSet {
	maxCount, queuedCount, unauthenticatedCount := c.config.MaxSessionlessCount, c.queued.order.Len(), c.unauthenticated.order.Len()
	switch {
	case destination != &c.queued && destination.order.Len() >= maxCount:
		return destination
	case destination == &c.idle || queuedCount+unauthenticatedCount < maxCount+c.config.GetSpareSessionCount():
		return nil
	case queuedCount >= unauthenticatedCount:
		return &c.queued
	}
	return &c.unauthenticated
}

// PaceListener returns a listener that lets statements run between small batches of new connections.
func (c *Controller) PaceListener(listener net.Listener) net.Listener {
	return &pacedListener{Listener: listener, processors: c.config.Processors}
}

type pacedListener struct {
	net.Listener
	processors    Processors
	acceptedCount int
}

// Accept implements net.Listener. It is not safe for concurrent use.
func (l *pacedListener) Accept() (net.Conn, error) {
	if l.acceptedCount++; l.acceptedCount >= acceptsPerProcessor*l.processors.GetProcessorCount() || l.processors.HasBacklog() {
		l.acceptedCount = 0
		l.processors.Yield()
	}
	return l.Listener.Accept()
}
