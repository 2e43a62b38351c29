// Package ingress admits the clients' connections to a query node. It gives TLS key exchanges and logins a bounded share of the
// processors, serves the clients that connect least often first, and bounds the connections that have no session. It charges no
// budget, because its clients have not proven a password. See journal/connection-admission.md.
package ingress

import (
	"container/list"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strconv"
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
	// TrustedProxies has the peers whose Ticket.SetOrigin counts. If it is empty, that of every peer does.
	TrustedProxies []netip.Prefix
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Controller is safe for concurrent use.
type Controller struct {
	config       Config
	queue        *stepQueue
	droppedCount prometheus.Counter

	mutex                 sync.Mutex
	unauthenticated, idle ticketSet
}

// NewController returns a Controller without connections.
func NewController(config Config) *Controller {
	queue, factory := newStepQueue(config.Processors), promauto.With(config.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "baltradb_connections_waiting", Help: "Connections that wait for a key exchange or a login."},
		func() float64 { return float64(queue.getLength()) })
	return &Controller{config: config, queue: queue, droppedCount: factory.NewCounter(prometheus.CounterOpts{
		Name: "baltradb_connections_dropped_total", Help: "Connections that ended while they waited for a key exchange or a login.",
	})}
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

// Ticket is the admission state of one connection. A nil Ticket admits everything.
type Ticket struct {
	controller *Controller
	socket     net.Conn
	hasLogin   bool

	// controller.mutex guards the rest. element is the ticket's entry in owner, and both may be nil.
	values   attributes
	owner    *ticketSet
	element  *list.Element
	lastStep *step
}

// Register returns the ticket of a new connection. Release must follow.
func (c *Controller) Register(socket net.Conn) *Ticket {
	t := &Ticket{controller: c, socket: socket}
	// An address of another network than TCP counts as the zero address.
	peer, _ := netip.ParseAddrPort(socket.RemoteAddr().String())
	local, _ := netip.ParseAddrPort(socket.LocalAddr().String())
	t.setOrigin(peer.Addr(), local.Port())
	t.values[attributePeer] = t.values[attributeSource]
	t.moveTo(&c.unauthenticated)
	return t
}

// SetOrigin sets the client's address, and the port to which it has connected, as the peer reports them. It ignores a peer outside
// Config.TrustedProxies, whose invented values would be rarer than those of any honest client.
func (t *Ticket) SetOrigin(source netip.Addr, destinationPort uint16) {
	peer, _ := netip.ParseAddrPort(t.socket.RemoteAddr().String())
	containsPeer := func(network netip.Prefix) bool { return network.Contains(peer.Addr().WithZone("")) }
	if proxies := t.controller.config.TrustedProxies; len(proxies) == 0 || slices.ContainsFunc(proxies, containsPeer) {
		t.setOrigin(source, destinationPort)
	}
}

func (t *Ticket) setOrigin(source netip.Addr, destinationPort uint16) {
	if source = source.Unmap(); source.Is6() {
		source = netip.PrefixFrom(source, ipv6PrefixLength).Masked().Addr()
	}
	t.setAttribute(attributeSource, source.String())
	t.setAttribute(attributePort, strconv.Itoa(int(destinationPort)))
}

// setAttribute returns the new values. The connection has made progress, so it becomes the last candidate for eviction.
func (t *Ticket) setAttribute(index int, value string) attributes {
	t.controller.mutex.Lock()
	defer t.controller.mutex.Unlock()
	if owner := t.owner; owner != nil {
		owner.removeTicket(t)
		defer owner.addTicket(t)
	}
	t.values[index] = hashAttribute(value)
	return t.values
}

type ticketKey struct{}

// GetTicket returns the ticket of an HTTP request's connection, or nil.
func GetTicket(ctx context.Context) *Ticket {
	ticket, _ := ctx.Value(ticketKey{}).(*Ticket)
	return ticket
}

// QueueKeyExchange calls resume once: with nil when the key exchange may run, or with SQLSTATE 53300 if the wait is too long.
// resume must not block.
func (t *Ticket) QueueKeyExchange(serverName string, resume func(error)) {
	t.queueStep(classKeyExchange, serverName, resume)
}

// QueueLogin is QueueKeyExchange for all work on a login.
func (t *Ticket) QueueLogin(databaseName string, resume func(error)) {
	t.queueStep(classLogin, databaseName, resume)
}

// WaitForLogin is the blocking form of QueueLogin.
func (t *Ticket) WaitForLogin(ctx context.Context, databaseName string) error {
	return t.waitForTurn(ctx, classLogin, databaseName)
}

// HasLogin reports whether WaitForLogin has succeeded before.
func (t *Ticket) HasLogin() bool { return t == nil || t.hasLogin }

func (t *Ticket) queueStep(class stepClass, name string, resume func(error)) *step {
	if t == nil {
		resume(nil)
		return nil
	}
	c, added := t.controller, &step{class: class, ticket: t, resume: resume}
	c.mutex.Lock()
	t.lastStep = added
	c.mutex.Unlock()
	if !c.queue.enqueue(added, t.setAttribute(attributeName, name)) {
		go c.queue.dispatch()
		resume(nil)
	}
	return added
}

func (t *Ticket) waitForTurn(ctx context.Context, class stepClass, name string) error {
	if t == nil {
		return nil
	}
	outcome := make(chan error, 1)
	added := t.queueStep(class, name, func(err error) { outcome <- err })
	defer context.AfterFunc(ctx, func() { t.controller.queue.cancelStep(added, context.Cause(ctx)) })()
	err := <-outcome
	t.hasLogin = err == nil && class == classLogin
	return err
}

// Release follows the connection's authentication, and its end. The Controller then does not close it.
func (t *Ticket) Release() { t.moveTo(nil) }

func (t *Ticket) moveTo(destination *ticketSet) {
	if t == nil {
		return
	}
	c := t.controller
	c.mutex.Lock()
	if t.owner != nil {
		t.owner.removeTicket(t)
	}
	t.lastStep = nil
	var evicted *Ticket
	if destination != nil {
		if destination.order.Len() >= c.config.MaxSessionlessCount {
			if evicted = destination.evictTicket(); evicted.lastStep != nil {
				c.queue.cancelStep(evicted.lastStep, errQueueFull)
			}
		}
		destination.addTicket(t)
	}
	c.mutex.Unlock()
	if evicted != nil {
		_ = evicted.socket.Close()
	}
}
