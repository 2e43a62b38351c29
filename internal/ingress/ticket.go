package ingress

import (
	"container/list"
	"context"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync/atomic"
	"time"
)

// Ticket is the admission state of one connection. A nil Ticket admits everything.
type Ticket struct {
	controller *Controller
	socket     net.Conn
	hasLogin   bool
	isEvicted  atomic.Bool

	// controller.mutex guards the rest. element is the ticket's entry in owner, and both may be nil.
	values      attributes
	owner       *ticketSet
	element     *list.Element
	lastStep    *step
	cancelLogin context.CancelFunc
	// nameKeys has the connection's keys in controller.connectionCounts.
	nameKeys [classCount]nameKey
}

// Register returns the ticket of a new connection. Close must follow.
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
	if t == nil {
		resume(nil)
		return
	}
	t.moveTo(&t.controller.queued)
	t.queueStep(classKeyExchange, serverName, func(err error) {
		if err == nil {
			t.moveTo(&t.controller.unauthenticated)
		}
		resume(err)
	})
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
	added.siblingCount = min(c.connectionCounts.countConnection(&t.nameKeys[class], class, name), ranksPerShare)
	c.mutex.Unlock()
	if !c.queue.enqueue(added, t.setAttribute(attributeName, name)) {
		go c.queue.dispatch()
		resume(nil)
	} else if t.isEvicted.Load() {
		c.queue.cancelStep(added, errQueueFull)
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

// Release follows the connection's authentication. The Controller then does not close it, unless GetRefusal has an error.
func (t *Ticket) Release() { t.moveTo(nil) }

// Close follows the end of the connection.
func (t *Ticket) Close() {
	if t == nil {
		return
	}
	t.Release()
	t.controller.mutex.Lock()
	defer t.controller.mutex.Unlock()
	for class := range t.nameKeys {
		t.controller.connectionCounts.removeConnection(&t.nameKeys[class])
	}
}

// GetRefusal returns SQLSTATE 53300 if the connection has been evicted. Its reads then fail, and it is closed after refusalTimeout.
func (t *Ticket) GetRefusal() error {
	if t == nil || !t.isEvicted.Load() {
		return nil
	}
	return errQueueFull
}

// CancelOnEviction makes an eviction before the next Release call cancel.
func (t *Ticket) CancelOnEviction(cancel context.CancelFunc) {
	if t == nil {
		return
	}
	t.controller.mutex.Lock()
	defer t.controller.mutex.Unlock()
	t.cancelLogin = cancel
	if t.isEvicted.Load() {
		cancel()
	}
}

// maxEvictionCount lets a set shrink when sessions take the room that it has borrowed.
const maxEvictionCount = 2

func (t *Ticket) moveTo(destination *ticketSet) {
	if t == nil {
		return
	}
	c := t.controller
	c.mutex.Lock()
	if t.owner != nil {
		t.owner.removeTicket(t)
	}
	t.lastStep, t.cancelLogin = nil, nil
	if destination == nil || t.isEvicted.Load() {
		c.mutex.Unlock()
		return
	}
	evictedTickets := make([]*Ticket, 0, maxEvictionCount)
	for full := c.findFullSetLocked(destination); full != nil && len(evictedTickets) < maxEvictionCount; full = c.findFullSetLocked(destination) {
		evicted := full.evictTicket()
		evicted.isEvicted.Store(true)
		evictedTickets = append(evictedTickets, evicted)
	}
	destination.addTicket(t)
	c.mutex.Unlock()
	for _, evicted := range evictedTickets {
		if destination == &c.idle {
			_ = evicted.socket.Close()
		} else {
			evicted.refuseConnection()
		}
	}
}

// refuseConnection ends each wait of an evicted connection, so that its owner reports GetRefusal.
func (t *Ticket) refuseConnection() {
	t.controller.mutex.Lock()
	lastStep, cancelLogin := t.lastStep, t.cancelLogin
	t.controller.mutex.Unlock()
	_ = t.socket.SetReadDeadline(time.Now())
	if lastStep != nil {
		t.controller.queue.cancelStep(lastStep, errQueueFull)
	}
	if cancelLogin != nil {
		cancelLogin()
	}
	time.AfterFunc(refusalTimeout, func() { _ = t.socket.Close() })
}
